# A move that was cancelled after an unclean election kept its unfinished copy

**Found by** a model's review of the code.

**Symptom** The receiver logged "Keeping the log of partition", and never freed that space.

**Cause** The copy ended in a leader epoch from before the election, like the log of a replica that the election went on without.

**Fix** A log is deleted if it has followed a later leader, which the file `reconciled-epochs` records, or if it never caught up and the elected log had all its records.

**Cost** That file. A broker that crashes before it is written can still keep the copy.

**Test** `CancelledMoveTest`
