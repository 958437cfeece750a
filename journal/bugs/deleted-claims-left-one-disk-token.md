# The deletion of the claims left some brokers without a disk token

**Found by:** a model-run test of the disk tokens, which had introduced it.

**Symptom:** After the manual's deletion of a cluster's own claims, one broker had a token. When its disk was replaced during a restart of the cluster, all uploads stopped.

**Cause:** A broker stored its token again only if it listed no claim. The first one to do so claimed the store again at once.

**Fix:** Each check of the claims lists the tokens, and stores a missing one. The memory of the last upload is gone.

**Rejected:** Listing the tokens when the claim's name changes. An idle cluster stores the same name again.

**Cost:** One more listing for each broker and sweep, from feature level 9.

**Test:** `TierCopyTest.keepsOwnershipWithAnyOneDiskAfterOwnClaimsWereRemoved`
