# A restored copy deleted its original's remote records

**Found by:** a review of the restore procedure. The manual only warned of it.

**Symptom:** A copy whose `remote.log.s3.bucket` was unchanged applied its retention, DeleteRecords and topic deletions to the original's objects.

**Cause:** Keys consist of the cluster id and the topic id, which a copy shares.

**Fix:** Only the cluster that [owns the bucket](../storage-tier.md#who-owns-the-bucket) uploads and deletes.

**Test:** `TierCopyTest`, and `spec/store-owner.pml`
