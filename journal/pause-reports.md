# Telling a paused broker from a dead one

## Problem

A garbage collection, or a wait for a core, silences a broker's heartbeats just as a power loss does. No timeout can fence the dead broker in 400 ms and keep the live one.
The logs of four [runs on 400 and 1,000 brokers](rack-at-full-size.md) have 33 fencings of live brokers:

| Count | Reason | Cause |
|---|---|---|
| 15 | A reported stall | WAL syncs of 2 to 4 s, on three machines. The disks had stalled, so the rule worked as promised |
| 16 | Heartbeats overdue by 900 to 3,043 ms | All but one of these brokers logged heartbeat tasks of 100 to 1,230 ms, with at most 27 ms of CPU time. Their machines ran, and usually lost only one broker |
| 2 | Overdue by 353 ms | Unknown. They were on one machine, and logged no delay |

**Wrong guess: that an old report of a closed connection caused some.** [That defect](bugs/closed-connection-counted-for-later-suspicion.md) exists, but none of the 33 was decided as a crash.

## Options

| Option | Outcome |
|---|---|
| A longer timeout, for all or from steal time | Rejected: dead brokers would be fenced later than promised |
| A port that accepts connections counts as alive | Rejected: so does that of a stopped process, of a frozen container and of a proxy |
| The watchdog connects to the controller, or writes to the heartbeat socket | Rejected: it needs the secret and the TLS state, and is an interpreted JVM of 16 MB |
| The watchdog compares the process's CPU time | Rejected: a starved process uses none, and a stopped one has used some just before |
| The watchdog resets an idle connection if a thread is runnable | Chosen |

A reset is one bit, and passes through TLS and proxies. The broker opens that connection to the active controller, and names its process on it. The watchdog resets it once the heartbeat loop has not run for 160 ms
and procfs shows a thread in state R. The broker then has the maximum session timeout, until it has opened the next connection. A starved process pauses in series, so that covers a pause during the handshake too.

A crash closes the same connection. So its end counts only while a heartbeat is half an interval late, and not once the port refuses connections. Without the first condition, a killed container whose address disappears would be fenced after 3 s.

## Result

Three controllers and three brokers on three shared cores. One JVM, without its watchdog, was confined at idle priority to a core with four busy loops for 1.5 s, three times and a minute apart.

| | Without the watchdog | With it |
|---|---|---|
| Starved: fenced | 3 of 3, when overdue by 301 to 327 ms | 0 of 3 |
| SIGSTOP: fenced when overdue by | 323 ms | 309 ms |

It has not run at full size.

## Costs and limits

- The partitions that a paused broker leads wait for the whole pause, up to 3 s, instead of moving after 0.4 s. A JVM that collects garbage for ever is fenced after 3 s.
- One more connection for each broker, a timer every 100 ms, and a handshake after each pause above 160 ms.
- Nothing is reported below level 9, without a watchdog, in the first 2 s under a new active controller, or while the whole machine is paused. That last case gives the controllers the same input as a power loss.
