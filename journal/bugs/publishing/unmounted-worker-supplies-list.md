# A publication used the list of a worker that lacked the mount

A tester found it after publications had begun to continue without such workers. Before that, the publication failed.

**Symptom.** One worker had an outdated `--exclude-file` in a local directory below the mount point. The publication dropped that worker, succeeded without a warning, and recommended a withdrawn item to 252 of 300 users.

**Cause.** A retry reuses the restrictions that an earlier attempt has read, whoever read them.

**Fix.** Restrictions whose reader is excluded, or fails the probe of the directory, are read again. S3 keeps the first reading, since a prefix accepts one content.
Test: `test_the_list_of_a_worker_that_lacks_the_mount_is_not_used`.

**Open.** A reader that sees the output but an outdated list is not noticed. Each attempt excludes one unmounted host, so four of nine fail a publication if they come first by name.
