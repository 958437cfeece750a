# Ownership of the bucket rested on an empty response, and never expired

**Found by:** a model-run test of real nodes with an object store.

**Symptom:** One listing with status 200 and no body made a read-only copy claim the bucket. An owner whose listings failed kept deleting after a takeover.

**Cause:** The SDK parses an empty or foreign body as a complete listing, and `isOwner` changed only after a successful one.

**Fix:** A listing fails unless it has `IsTruncated`, and a token if that is true. Ownership expires like every [proof](../eviction-proofs.md), and is checked before each batch of deletions.

**Cost:** Uploads stop after 100 s without a listing.

**Test:** `S3ListingTest`, and `TierCopyTest.deletesNoObjectOnceListingsOfClaimsHaveFailedForLong`
