# A rack's registrations looked like a clock fault

**Found by** a model-run review, and shown by a unit test.

**Symptom.** A controller takeover skipped about 2^23 broker epochs without a clock fault. After some 220 of those, the skips of broker epochs would end for good.

**Cause.** A takeover sets the broker epoch to the clock's seconds, and each registration adds one. An epoch that was over 60 ahead of the clock [counted as a clock fault](clock-fault-stops-epoch-skips.md).
So it took two takeovers with 60 more registrations than seconds between them, which the return of a large rack can give.

**Fix.** The broker epoch may lead by two more for each registered broker, unless the leader epochs show that the clock has gone back.

| Option | Result |
|---|---|
| Advance the broker epoch by the seconds since the last takeover | Its lead would include every registration ever made, so a restore would have to outwait all that followed the backup |
| A smaller modulus for broker epochs | It would protect only backups that are younger than that modulus |

**Cost.** While that lead lasts, one second per registration, a takeover skips no broker epoch. A backup that is both taken and restored within it can issue broker epochs again. That already held for a restore of any earlier backup in that time.

**Test.** `EpochSkipsTest.skipsNoBrokerEpochsForLeadThatRegistrationsExplain`.
