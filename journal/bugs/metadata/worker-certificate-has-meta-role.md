# A worker's certificate could act as a meta node

Found by an independent tester (a language model).

**Symptom.** With the configuration of any worker, which autoscaled machines share, one could read and write etcd and join as a meta node.

**Cause.** Every port accepted any certificate of the cluster's authority.

**Fix.** Workers' certificates have one more name. etcd trusts `meta-ca.pem`, a second certificate of the authority's key whose name constraint
excludes that name. Nodes refuse the name from a sender that has a meta node's address or uses the supervisors' channel, and follow only a leader with
such an address. Renewal is unchanged, and old clusters run as before until `cluster replace-credentials`.

The first attempt used etcd's `--client-cert-allowed-hostname`. With it, etcd 3.4's JSON gateway fails its handshake with its own member, so no
cluster started. Workers still trust each other's data and relayed packets, and their configuration has the API token.

**Test.** The last two tests of `tests/cluster/test_access_boundaries.py`, which failed before the fix.
