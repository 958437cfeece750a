# An image accepted a record that no snapshot of its level could encode

**Found by** the fuzzer's `metadata` target, at seed 66, after a new record type had changed what its seeds generate.

**Cause.** `ImageEditor` compared the level only with the first one that has handovers. A presumed restart needs level 7, and a relocation level 9. No controller writes either below its level.

**Fix.** Each is a violation below its own level.

**Cost.** None.

**Test.** `SeededInputTest`.
