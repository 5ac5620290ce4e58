# One outside condition could stop every node or erase every worker's disk

**Found by** an independent reviewer (a language model), with an emulated kubelet. Six workers crossed the eviction threshold in one commit and lost all versions with their `emptyDir` volumes.
Without DNS, every liveness probe of a working meta node failed. By reading: the systemd unit could start before the allowed roots were mounted.

**Cause.** Kubernetes' page on node-pressure eviction says that the kubelet ignores disruption budgets and grace periods, and workers fill their disks evenly. The probe connected to the advertised address.

**Fix.** The workers are a StatefulSet with persistent volumes. The probes connect to the listening address. The unit is ordered after `remote-fs.target`, and both files give a handover 30 minutes.
`RequiresMountsFor` was rejected, since one file server's outage would then stop every node. If a mount fails, [a publication fails](../publishing/publication-below-failed-mount.md).

**Cost.** Kubernetes replaces the pod of a lost machine only once its Node is deleted, and the claims of removed workers stay. Kubernetes and systemd were not run.

**Tests.** `test_the_kubelet_cannot_reclaim_a_data_directory` and `test_the_probes_resolve_no_name` in `tests/cluster/test_kubernetes_manifest.py`. No kubelet was run.
