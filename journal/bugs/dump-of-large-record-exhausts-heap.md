# dump could not print a record with a large value or many headers

**Found by** reading the code, after such records had halted brokers.

**Symptom** `dump records` and `dump diverged` ended with `OutOfMemoryError` at a record that the broker had accepted.

**Cause** The tool built an object for every header, and several copies of the escaped line.

**Fix** It holds the bytes of one record, and encodes its fields while it prints them.

**Cost** None measured.

**Test** `BatchPrinterTest.printsLargeRecordsInSmallHeap`
