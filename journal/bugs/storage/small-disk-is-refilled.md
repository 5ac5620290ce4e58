# A small disk that is alone in its rack is filled and emptied without end

Found by an independent tester (a language model).

**Symptom.** In a cluster with three racks, a worker that could not hold every shard became `faulty` and `live` 12 times in 70 s. Jobs still committed
equal models.

**Cause.** Each of three racks needs a copy of every shard. A full node's copies are replaced and deleted, which clears its fault.

**Fix.** Workers report their capacity, and [the repair fills 80% of it](../../design/failure-domains.md#a-rack-without-space).

**Test.** `BlobDirectoryTest.ASmallDiskThatIsAloneInItsDomainIsNotRefilled`.
