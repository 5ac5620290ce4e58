# Options that restrict access or place data were ignored

Found by an independent tester (a language model).

**Symptom.** `cluster start --allowed-root` on a running cluster printed "ready", and jobs still read any file. `allowed_roots: []` allowed every
path. `cluster init --worker` ignored `--data-directory`.

**Cause.** Nodes read their configuration only when they start. The empty list was the local clusters' value for no restriction. An added worker
copied the first node's data directory.

**Fix.** An option takes effect, or the command fails. `cluster start` compares its options with the configuration that each running node was started
with. Format 2 of `node.json` writes `null` for no restriction and refuses an empty list; in format 1 that list still opens in a directory that
`cluster start` wrote. Added workers use `--data-directory`. The same mistake was in `--threads`, `--memory-limit`, `--encrypt-loopback`,
`--base-port` and another `@RACK` for an existing worker, which now fail.

Restarting the running nodes was rejected, since a lower memory limit could fail the running job. `--etcd-binary` is still accepted, as its documented
procedure restarts the nodes afterwards.

**Test.** The last five tests of `tests/cluster/test_cluster_lifecycle.py`. They failed before the fix.
