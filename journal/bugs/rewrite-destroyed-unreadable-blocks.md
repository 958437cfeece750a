# A segment rewrite destroyed blocks that were unreadable for a moment

**Found by** a model-run test of storage.

**Symptom.** Reads failed with EIO for 300 ms during a rewrite. An unreplicated topic lost 210 to 242 of 1,500 intact records.

**Cause.** The rewrite stored a placeholder for each block that it could not read, and then deleted its inputs.

**Fix.** A rewrite that cannot read a block which its log needs is abandoned. The log is marked, and that segment is left alone until the log has been read whole,
the block has been patched, or the log has discarded it. Other segments are still rewritten.

**Cost.** A damaged block that no replica can replace keeps the dead bytes of its segment, at most `log.segment.bytes`, on disk until it expires.

**Test.** `DamageIsolationTest.rewriteKeepsBlockWhoseReadFailsTemporarily`. Two older tests required that the damaged segment be rewritten. They now require that
it alone remains, and that it is deleted with its log.
