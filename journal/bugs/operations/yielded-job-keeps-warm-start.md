# A job that had yielded kept the warm start of its first start

**Found by** an independent tester (a language model), from a guess of the author of candidates.

**How it showed.** A job with `--warm-start m` waited for the holders of version 1, and [yielded](../../design/dead-workers.md) to a job of another model. The holders returned, and a candidate
with `--keep-versions 1` was promoted. The job then failed with `model m has no version 1`. After a rollback or an import, it compared with the new version but still waited for the lost one.

**Cause.** The start writes the selected number into the request. Yielding released the pin and forgot the baseline, but not that number.

**Fix.** The job's record says whether the start selected the number, and yielding then removes it. Keeping the pin instead would not follow a rollback, as any other queued job does.

**Test.** `RestorationTest.AJobThatHasYieldedStartsFromTheVersionThatIsThenTheNewest`.
