# A rewrite destroyed the start of a partly patched block

**Found by** a model's review of the code, and reproduced in the simulator.

**Symptom.** A patch replaced the last of a block's three batches. The block then had a temporary bad sector during a rewrite, and its first two batches stayed unreadable afterwards.

**Cause.** The rewrite kept an unreadable block only if an extent contained its last batch. Otherwise it stored a placeholder.

**Fix.** It also looks up the block in which each earlier extent of that log ends, and keeps the segment if that is the unreadable block, or if the lookup meets damage.

**Cost.** One index lookup for each such extent, only after a failed read.

**Test.** `DamageIsolationTest.rewriteKeepsUnreadableBlockWhoseLastBatchIsPatched`.
