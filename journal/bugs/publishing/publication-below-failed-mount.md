# A publication went to the local disk below a failed mount

**Found by** an independent reviewer (a language model), by reading.

**Cause.** A bare mount point is an ordinary directory. Workers on several hosts already fail, since they do not see each other's staging directory.

**Fix.** Every check of a publication's directory, every `--output` and `cluster backup` compare `/etc/fstab` with the mounted file systems. Only network file systems count, since machine images often list a disk for `/mnt` that the instance lacks.

| Option | Why not |
|---|---|
| Refuse a root that lacks the `latest.json` of an earlier publication | It misses the first one and fixed locations, and refuses a root that was emptied on purpose |
| Remember each allowed root's file system | A node that first starts without the mount learns the wrong one, and a planned change needs a reset |

**A gap.** An independent tester (a language model) found that the types `fuse`, `gcsfuse` and `virtiofs` did not count, and a longer list still missed `wekafs`.
The type no longer matters: every entry counts unless its source is a local disk, which is a path in `/dev` or a tag such as `UUID=`, without `_netdev`.

**What remains.** A mount by hand or by a systemd unit leaves no evidence in that file. Its bare mount point equals a root that was emptied on purpose.

**Test.** `test_nothing_is_published_below_a_failed_network_mount`, with a replaced table. No real mount was failed. `test_nothing_is_published_below_a_failed_manual_mount` is an expected failure.
