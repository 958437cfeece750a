# A file whose bad sector had recovered got no read backoff again

**Found by** a model's review of the code.

**Symptom.** After one bad sector, a read error of a few milliseconds in the same file counted as damage, until the broker restarted.

**Cause.** `OpenFiles` retries without delay in a file that has a bad sector, and never forgot such a file.

**Fix.** It forgets the file once the range that failed last has been read.

**Cost.** A sector that fails intermittently blocks its worker for 3.1 s at each failure.

**Test.** `ReadOutageTest.backsOffAgainAfterBadSectorHasRecovered`.
