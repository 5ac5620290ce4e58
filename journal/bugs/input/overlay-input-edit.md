# An edit on an overlay mount committed the old model

**Found by** an independent tester (a language model).

**Cause.** [The fix for edits through a mapping](mapped-input-edit.md) needs `fdatasync` to clean the pages. An overlay counted as a disk, but may have tmpfs above it or ignore syncs.

**Fix.** Files on an overlay are hashed, as those on tmpfs are. Never caching them would turn the cache off for every input in a container's own file system.

**Cost.** The listing reads such an input once more.

**Test.** `test_an_edit_through_a_shared_mapping_is_ingested[overlay]`, which needs root.
