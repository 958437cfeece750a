# aiokafka's close hangs after a coordinator move

**Found by** a CI run, in which `PlannedChangesTest` waited in vain for the aiokafka consumer to exit. Its log repeated "Heartbeat send request failed: GroupCoordinatorNotAvailableError", an error that the client raises by itself.

**Cause.** aiokafka 0.10.0 looks up no coordinator once `stop()` has begun, but repeats its last automatic commit until one succeeds. If the coordinator has moved since the last heartbeat,
that commit gets NOT_COORDINATOR, and the loop never ends. The test usually took longer than a heartbeat interval from its last election to the close. With one more election directly before the close, it failed at once.

| One consumer, three brokers, a preferred election of its coordinator | Quorumlog | Apache Kafka 4.4.0 |
|---|---|---|
| No election | Closes | Closes |
| Election, then `stop()` | Still open after 20 s | Still open after 20 s |
| Election, `commit()`, then `stop()` | Closes | Closes |

The broker cannot avoid it by another answer: each retriable error and a closed connection lead into the same loop, and any other error drops the commit.

**Fix.** The test's driver commits before it stops, which finds the new coordinator. All of the test's assertions are unchanged. The defect and that workaround are in the manual's list of client defects.

## A second rare failure of that test

With the additional election, the test passed five runs on overloaded cores, and in a sixth it saw the unlisted error `OffsetCommit ILLEGAL_GENERATION`. A build that logged each such answer had one in about 50 rounds of elections, with up to seven KafkaJS members:
one of those sent generation 13 to a group at generation 14. KafkaJS rejoins when it gets NOT_COORDINATOR, and a handler that is still running commits with the former generation. Kafka refuses a former generation with the same code.

Permitting that code for all clients was tried first. Two model-run reviews found that weaker, because the error metrics name no client, and not every member's rejoin is checked.
So KafkaJS now runs against its own cluster, in which heartbeats and commits may get ILLEGAL_GENERATION. The list of all other clients is unchanged.
