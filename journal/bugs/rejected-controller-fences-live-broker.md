# A controller behind a firewall fenced a live broker

**Found by** `bin/simulate --seed 520773`.

**Symptom.** A firewall rejected the active controller's connections to one of two standbys and to some brokers, 0.6 s after the other standby had restarted.
It fenced a live broker, because "its process no longer listens", and a write failed with `NOT_LEADER_OR_FOLLOWER`.

**Cause.** A broker that reaches most controllers dials the others only once a second. The restarted standby reported a broker that had not dialed yet as
disconnected, which completed the majority of the crash rule. The broker's peers were rejected too, so none contradicted. If the firewall dropped the packets,
that standby confirmed the silence in the same way.

**Fix.** A standby reports `UNCONNECTED` unless the connection has just closed. Unless most of the broker's peers have lost their links, that counts only after the session timeout.
A broker dials its closed links once more when an answer of the active controller becomes overdue, which is before that timeout.

**Cost.** A crashed broker without a live peer is fenced after its session timeout if too few standbys saw the crash in the last 75 ms.
While a standby is down, each broker has one more refused connection when the active controller falls silent.

**Test.** `UnconnectedStandbyTest` and `FencingRuleTest`.
