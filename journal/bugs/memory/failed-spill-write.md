# A failed write of spilled data changed the model

**Found by** an independent tester (a language model).

**Symptom.** One worker's XFS disk failed writes for a moment during an ingest that spilled. The job committed in its first attempt, without 2 to 3% of its pairs, and the next job reused those segments.

**Cause.** Spilled buffers are shared mappings. After a failed write the kernel drops the page, which then reads as zeros, and zeros are valid empty runs. Nothing asked for the error.

**Fix.** The kernel records the error with the file, and ingest asks for it before it gives its result. An error ends the attempt as any corruption does.

| Option | Result |
|---|---|
| A checksum per buffer | Buffers are changed in place by many steps |
| `msync` before each release | It writes data that is about to be deleted, or at least commits the journal each time |
| A descriptor per buffer | Tens of thousands of them |
| One file for all buffers, with a hole for each released one | Chosen |

**Limit.** An overlay file system does not pass the question on to the file below it.

**Test.** `test_ingest_spills_to_the_data_directory` injects the error.
