# A broker near the latency limit stayed slow for ever

**Found by** `bin/simulate --seed 7733072 --profile PERSISTENT` and `--seed 7735170 --profile PROCESS` at 9f2fa64b, and `--seed 900284` at 982f1de8.

**Symptom.** A broker stayed outside its ISRs for a minute after the faults had ended.

**Cause.** Each seed had drawn syncs of up to 30 ms for that broker, and with WAL files of 32 KiB a write takes several. Logging the meter's samples showed two cases.

| Seeds | The broker's latency, against a limit of 120 ms | Reading |
|---|---|---|
| 7733072, 7735170 | Mostly 55 to 115, and above the limit now and then | A defect. Recovery needed 5 s to 5 minutes without one such sample |
| 900284 | Mostly 120 to 260 | The broker was slow, and the check was wrong to expect full ISRs |

**Fix.** A broker recovers once it has spent 5 s more within the limit than above it. A repetition lengthens the onset, and no longer the recovery. In seeded runs, `SlowDiskOperator` gives a fast disk to a slow broker that still exceeds the limit after the faults,
after which it must still recover by itself.

**Cost.** A broker whose slowness comes and goes ends up in its ISRs, and delays writes during each episode.

**Test.** `SlowBrokerDetectorTest.recoversBrokerThatExceedsLimitOnceInFourSeconds`.
