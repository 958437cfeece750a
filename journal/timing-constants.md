# Counting and removing timing constants

## The problem

A review of 0d59a36 counted about 85 named timing constants or factors in the server, and 47 settings in milliseconds: each fault had been
given a rule and a timer. The redesigns that followed removed mechanisms, but the balancer and the slow-broker detector added more than that.

## The method

The review gave no rule, so this one was fixed before anything was removed. It reads every `static final` `long`, `int`, `double`, `float` or
`Duration` in the server's main code, and counts one if any of these holds:

- Its type is `Duration`, or a word of its name is `NANOS`, `MICROS`, `MILLIS`, `SECONDS`, `MINUTES` or `MS`.
- A word of its name, in the singular or plural, is `TICK`, `INTERVAL`, `TIMEOUT`, `DELAY`, `SESSION`, `HEARTBEAT`, `PERIOD`, `BACKOFF`, `SWEEPS`,
  `TIME`, `DRIFT`, `WAIT`, `LATE`, `LATENCY`, `STALL`, `PINGS` or `HALVING`.
- It is `MAX_SHORT_EPOCH_COUNT` or `MAX_ERROR_DIVISOR`, which scale timeouts.

Sentinels, flags, protocol versions, field indexes, unit conversions, one overflow limit and one count of replicas are left out. The rule finds 91 at
0d59a36, somewhat more than the review. It counts the balancer's six CPU costs in microseconds, although they decide no time. It misses unnamed
factors such as `/ 2`, as the review did, and a few thresholds such as `TickInterval.LIGHT_LOAD`. Settings are the keys of nodes that end in `.ms`.

| Commit | Constants and factors | Settings |
|---|---|---|
| 0d59a36 | 91 | 47 |
| b9a1990c, after the redesigns | 123 | 45 |
| d2bcc586 | 75 | 45 |

## What was removed

| Way | Examples |
|---|---|
| One constant for one meaning, in `Timing` | Four retry delays of 100 ms; three query timeouts of 2 or 3 s; six polls of 1 or 2 s; three intervals between warnings; two stop timeouts |
| Derived from a setting | The age of a lag result from `load.report.interval.ms`; the wait for an automatic topic creation from `controller.response.timeout.ms`; failback's limits from `broker.slow.latency.ms` and the session timeout |
| A callback instead of a timer | A stopping broker's wait ends when it has left the ISRs |
| One mechanism instead of two | The quorum's links share their timeouts, and the slow-broker detector uses the window of `DelayHistory` |

Sharing removes names, not timers: at least half of the reduction is of that kind. It also changed some values, none of which safety depends on. A
throttled warning repeats after 5 s instead of 1 s, and a gap in a producer's sequence is remembered for five minutes instead of one.

## What went wrong

A merge conflict in the commit that added `Timing` (a6def705) was resolved with a pattern that also deleted an unrelated line, the one that starts replica
repairs. The server modules' tests passed without it, and the simulated scenarios had not been run. [Running the manual](manual-trial.md) found the fault 15 minutes later.
