/**
 * The storage tier: leaders copy committed batches to an object store, drop the local copies, and
 * serve them from there. It runs on the broker's event loop, with one worker for checksums and
 * searches. See journal/storage-tier.md.
 *
 * <p>There is no manifest. An object's name describes it, and a listing of the partition's prefix
 * finds all of them. Three rules make that safe without conditional writes:
 *
 * <ul>
 *   <li>A name contains the uploader's leader epoch and a checksum, so no object is replaced by
 *       other content.
 *   <li>An object is used only if the log has the same leader epoch at the object's last offset.
 *   <li>A leader deletes only objects of its own or an earlier epoch, below an earliest offset that
 *       the ISR has synced.
 * </ul>
 *
 * <p>{@code EvictionProofs} decides when the store may replace local batches.
 */
package io.quorumlog.tier;
