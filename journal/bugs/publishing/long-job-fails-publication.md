# A publication failed because a job ran for more than 10 minutes

**Found by** a developer (a language model), by reading. The simulator reproduced it.

**Cause.** A worker refuses a task that has had no room for 2 minutes, and each refusal used one of the transfer's five attempts.

**Fix.** While a job holds memory, such a task is assigned again within the attempt. Without a job the refusal still counts, since nothing would release the memory.

**Cost.** Transfers run in order, so those behind the waiting one also wait for the job.

**Test.** `TransferMemoryTest.APublicationWaitsForALongJobThatHoldsItsMemory`.
