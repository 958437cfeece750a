# Partly open: damage in the same block of every replica hid the whole block

**Found by** the model-run [independent check](../independent-check.md).

**Symptom.** With one wrong byte on each replica, in different records of one 32 KiB block, none of its 31 records was readable.

**Cause.** A block has one checksum, so no replica supplied any of its batches for a repair.

**Fix.** If a source's read for a repair fails, `BlockSalvage` returns the block's intact batches from that offset on. The patches of several replicas then replace the block. Consumers never read salvaged bytes directly.

| Proof that a batch is intact | Verdict |
|---|---|
| Its own CRC | It omits the base offset and the leader epoch |
| Also contiguous offsets, and a search for the next header after the damage | Not built. A value can contain batches, and a lost write can leave those of another partition at the same offsets |
| The receiver assembles its whole block from unverified pieces, and checks its own checksum | Not built. It needs a new message, a search over the sources, and identical compactions |
| The source computes the block's checksum from the batches' first 21 bytes, which include their CRCs | Chosen. Both are CRC-32C, so that is exact, and no format changes |

**Cost.** A failed read for a repair reads its block once more. A block takes one patch for each run of batches.

**Still open.** A replica supplies nothing of a block in which those 21 bytes of any batch are damaged, as by a lost sector, or which it cannot read. A sole replica does not salvage for itself.

**Test.** `DamagedBlockTest`, and `BlockSalvageTest`, which damages every byte in turn. Its `returnsBatchesBeforeDamagedHeader` is expected to fail.
