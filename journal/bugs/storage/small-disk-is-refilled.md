# A small disk that is alone in its rack is filled and emptied without end (open)

Found by an independent tester (a language model).

**Symptom.** In a cluster with three racks, a worker that could not hold every shard became `faulty` and `live` 12 times in 70 s. Jobs still committed
equal models.

**Cause.** Each of three racks needs a copy of every shard. A full node's copies are replaced and deleted, which clears its fault.

**Fix.** An attempt let a full worker keep the copies that the placement would return to it. A tester showed that both workers of a rack then stayed
`faulty` after one was down for 15 s, which is worse, so it was reverted. The placement would need the capacity of each disk, and a rule for when a rack may lack its copy.

**Test.** `BlobDirectoryTest.ASmallDiskThatIsAloneInItsDomainIsNotRefilled` is an expected failure.
