# Seeded runs destroyed the last eligible copies

**Found by** `bin/simulate --seed 7715013 --profile ALL` at 9f2fa64b, and `--seed 900198` at 982f1de8.

**Symptom.** A partition had an empty ISR and ELR, one former member with every record, and no leader.

**Cause.** The simulator left its fault model. In both seeds a controller had decided to fence one of three ISR members, and the entry had not committed: for 0.1 s in the first, and for 5 s in the second.
`DiskFaultBudget` counted that replica as intact, and let the other two be rolled back or wiped. The entry then committed and released the replica.

No controller can tell this from a history in which the two committed more records before they lost them. So the partition waits for an operator, as [the guarantees](../../docs/guarantees.md#brokers) say.

**Fix.** The budget counts no replica whose fencing has been decided, as it already did for proposed removals and shutdowns. The product is unchanged.

**Cost.** Seeded runs no longer destroy two disks between the decision and the commit of the third broker's fencing.

**Test.** `DiskFaultBudgetTest`.
