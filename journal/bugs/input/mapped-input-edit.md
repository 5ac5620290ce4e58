# An edit through mmap reused the old segments

**Found by** an independent tester (a language model).

**Symptom.** After a second store into a mapped page of the input, the next job skipped ingest and trained the old content.

**Cause.** Linux sets a file's times only at the first store into a clean page.

**Fix.** The listing calls `fdatasync` before it reads the times, so any later store sets them again. The pages of tmpfs never
become clean, so files there are hashed. A file that cannot be synced is never reused.

**Cost.** The listing waits for the input's dirty pages, and reads an input on tmpfs once more.

**Test.** `test_an_edit_through_a_shared_mapping_is_ingested` in `tests/cluster/test_stored_segments.py`.
