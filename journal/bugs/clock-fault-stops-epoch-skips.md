# One clock fault of a controller stopped the skipping of epochs

**Found by** a model-run test.

**Symptom.** A controller became active once with its clock a day or 30 years ahead. Later, with correct clocks, a restore issued the leader epochs from after the backup again, and retention deleted new records by the age of the lost history's objects.

**Cause.** A takeover [skipped to the clock's seconds](leader-epoch-issued-twice.md) only if those were ahead of the epochs. The margin of a metadata recovery suspended the skips in the same way.

**Fix.** An epoch that is over 60 ahead of the clock skips to the next value that is congruent to the clock modulo 2^23 s (97 days). The epoch thus encodes the clock of the last skip, and each later takeover skips the seconds since then.
While the leader epochs are ahead, the active controller repeats that every hour, so that a backup has their current lead. No clock skips beyond 7 * 2^28.

| Option | Result |
|---|---|
| Store the clock of the last skip in the image | Needs a new level, and still a modulus: a clock that alternates by 30 years would exhaust the epochs in two rounds |
| A random skip | Orders two histories wrongly half of the time |
| Skip for any lead | A skew of 1 s between controllers would cost 2^23 epochs at a quick failover |

**Cost.** A clock fault, or a metadata recovery, can use 2^23 epochs, and the cluster then appends one entry an hour. After at least 96 such events the skips end, and registrations alone keep epochs apart. Controllers whose clocks differ by over a minute get there in about 220 takeovers by the slower one. That was silent, and each refused skip now logs a warning. Kafka's leader epoch has 31 bits, so some limit must exist.

**Left.** After a clock fault, the restored epochs differ from the lost ones but may be lower, if the backup is older than 97 days or was taken within an hour of the correction. They can repeat if both takeovers have the same clock modulo 97 days, within the epochs that one history used.

**Test.** `EpochSkipsTest`.
