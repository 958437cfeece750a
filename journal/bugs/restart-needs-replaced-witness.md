# Controllers that restarted just after a change of witnesses needed the replaced ones

**Found by** `FullControllerDiskTest`, after another change had altered the order in which a new cluster's brokers register.

**Symptom.** Two of three controllers elected nobody, although most of the current witnesses answered. The only witness of the previous set was down.

**Cause.** A voter stored its commit offset up to 200 ms late. After a crash in that time it took the new set for uncommitted, and so needed both.

**Fix.** It stores the offset at once when the voter set has changed.

**Cost.** One sync on each controller for each change of voters or witnesses.

**Test.** `FullControllerDiskTest`, whose seeds 18, 24 and 37 fail without the fix.
