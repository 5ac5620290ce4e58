# A retry replaced the repair of a newer version, and a refusal advised doing so

**Found by** an independent tester (a language model), in the [fix of the retry order](../publishing/publication-retry-order.md).

**How it showed.** Job 2's publication failed, and so did a fallback to version 1. After version 2 was repaired, repeating the fallback put version 1 over it.
Separately, a refused retry printed the `model publish` command that would replace the newer model.

**Cause.** The repair took its job's position in the order of requests, so everything in between counted as later. The command was printed for every failure.

**Fix.** A repair keeps its own position, and yields only to a higher version of the same model. A failure that a later publication has overtaken is
marked `is_superseded`, and gets no command.

**Cost.** None.

**Test.** `TransferTest.ARetryKeepsALaterRepairOfANewerVersion`, and `test_no_repair_command_is_printed_once_a_later_job_has_published` in
`tests/cluster/test_publication_retries.py`.
