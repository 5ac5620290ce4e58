# A checkpoint was lost together with its replicas

**Found by** an independent tester (a language model).

**Symptom.** Three neighbours failed with their disks, and the job restarted from epoch 0.

**Cause.** A segment's three replicas wrote the only copies of its shards, so the loss that needs a checkpoint also destroyed it.

**Fix.** A checkpoint's blobs get a fourth copy. The previous checkpoint is kept until they have it, and a restart falls back to it. The first attempt waited for the fourth copy before it
stored the checkpoint. That delayed every checkpoint, which `Refit.ResumesACheckpointOfItsEpochs` showed.

**Cost.** Each checkpoint sends one copy of the model over the network and takes a third more disk space.

**Test.** `Checkpoint.SurvivesTheLossOfASegmentsReplicasWithTheirDisks`.
