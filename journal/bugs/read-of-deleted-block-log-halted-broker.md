# A read of a deleted log halted the broker

**Found by** a seeded simulation, before block entries were released.

**Symptom.** The scrubber continued on a log that had been copied in blocks and then deleted, and the broker halted with an `ArrayIndexOutOfBoundsException`.

**Cause.** The deletion emptied the tail index but kept `blockEndOffset`, from which a read concluded that the tail has a block.

**Fix.** The deletion resets it too.

**Cost.** None.

**Test.** `BatchBlockTest.findsNoBatchesInDeletedLog`.
