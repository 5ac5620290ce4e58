# The documented upgrade on Kubernetes lost every version

Found by an independent tester, a language model, before the release, with processes in place of pods.

**Symptom.** The changelog said to apply the new manifest and then delete the old Deployment. Its workers handed nothing over, and their `emptyDir` volumes went with them.

**Cause.** The new manifest also gives the meta nodes the new image, which refuses workers of 0.6.0. Raising the Deployment's grace period would have restarted its pods too.

**Fix.** The shards move to the StatefulSet under the old image, by a drain, which has no timeout. Only then does the image change.

**Test.** The tester's script with this order, on 0.6.0 and this release, exported the version with its digest. The suite has no binary of 0.6.0, so `test_the_upgrade_drains_the_deployment_before_the_image_changes` checks only the text.
