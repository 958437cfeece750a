# Open: seeds that do not converge

**Found by** a model-run sweep of 2,500 seeds at 9f2fa64b. None lost a record. They have no scenario test yet, and a seed's schedule changes with the code.

| `bin/simulate` at that commit | Symptom | State |
|---|---|---|
| `--seed 7733072 --profile PERSISTENT`, `--seed 7735170 --profile PROCESS` | A broker stays classified as slow, at 129 and 134 ms against a limit of 120, for over 35 s after the faults end, and does not rejoin its ISRs | Not diagnosed |
| `--seed 7715013 --profile ALL` | A partition has an empty ISR and ELR, one unverified replica and no leader | Both ISR members were rolled back, which may be outside the fault model. Not confirmed |

Two of the 600 seeds from 900001 failed at 982f1de8 with the same symptoms. In `--seed 900284`, a broker is found slow, at 266 ms, 8 s after the faults have ended, and never recovers. In `--seed 900198`, several
disks lose their data during a reassignment, and the partition waits for `recover`.
