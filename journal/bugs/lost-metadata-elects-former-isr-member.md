# The procedure for lost metadata elected a replica that had left the ISR

**Found by** a model-run test of the operator's procedures.

**Symptom.** All controllers returned to an image from before broker 1 crashed. It started first and led with 100 of 600 acknowledged records, although the other disks were intact.

**Cause.** Its final WAL position proved that its disk was intact. That makes a log complete only together with a true ISR, and the restored one still listed it.

**Fix.** A broker that starts without a metadata log discards its proofs. Its partitions then wait for all candidates, as after a power loss, and elect the most complete log.

**What remains.** A broker that never received the lost entries does not halt. If it starts before any node that has them, the running nodes hold exactly the data of a history without those entries,
in which it must lead. The procedure therefore stops all brokers and deletes the metadata of each.

**Cost.** After that procedure, a partition needs all its candidates or `recover`.

**Test.** `LostMetadataTest.electsNoReplicaThatLeftTheIsrInTheLostMetadata`.

**Superseded.** [The offline recovery](../metadata-recovery.md) has replaced this inference, and no case above remains open.
