# Creating 200,000 partitions fenced hundreds of live brokers on one machine

**Found by** `bench control-plane -w fleet`.

**Symptom.** 321 to 479 false fencings among 400 brokers. With 50 brokers and 25,000 partitions on four cores, one run had 11, and two more during the start.

**Cause.** Since 79080cde a broker's timeout depended only on its own heartbeats, which do not predict its first long pause. Two traces of the small cluster, with
the timeout fixed at 3 s, had eight heartbeats that were 353 to 853 ms late, from brokers that had been at most 124 ms late before. By then a quarter of the brokers
reported work delays of 625 ms or more. Each fencing adds work for all brokers.

**Fix.** On a host with at least 16 brokers, `HostTimeouts` gives each the timeout that a quarter of them need, work delays included. Three runs of
`bench control-plane -w fleet --with brokers=50,topics=500,warmupSeconds=1,durationSeconds=1 --phases idle` on the same cores fenced nobody.

The full fleet on 32 otherwise idle cores, in three runs that alternated with 009053e4:

| Commit | False fencings | Seconds until writable | Partitions that a leader asked to give up |
|---|---|---|---|
| 009053e4 | 487, 347, 326 | 75, 60, 55 | 0, 0, 0 |
| 2dca22b3 | 0, 0, 0 | 18, 15, 15 | 2, 0, 0 |

The two handover requests made the first run exit with status 1. Their cause was not examined.

**Cost.** While such a host is overloaded, and for 5 to 10 s afterwards, a silent broker on it is fenced after up to 3 s, even if its own heartbeats were on time.
Crashes, and hosts with fewer brokers, are unaffected.

**Test.** `SharedHostFencingTest`.
