# A drain truncated a running download

**Found by** an independent tester (a language model). `GET /v1/blobs/DIGEST` answered 200, and ended after 75 of 162 MB when the worker was drained.

**Cause.** Since [blobs are served in chunks](../memory/whole-blobs-in-transit.md), each MiB opened the file by name, and the surplus copy was deleted meanwhile.

**Fix.** A response opens the file once, for both of its passes.

**Cost.** A deleted copy occupies disk space until its downloads end.

**Test.** `BlobFileReaderTest.ReadsAFileThatIsRemovedMeanwhile`.
