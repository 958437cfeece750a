# A timed-out batch or offset of an aborted transaction was committed with the next one

**Found by** a model-run review of the code, and then shown in the simulator. Kafka has the same defect in the original transaction protocol.

**Cause.** All transactions of an instance share one epoch. Once the next transaction had added the partition or group, the coordinator confirmed the late request for it.

**Fix.** A client closes the connection of a request that has timed out, and TCP delivers that end right behind the request. The broker now drops a request of the original protocol whose connection has closed by the time of the coordinator's answer.
A late batch can only join as its transaction's first in the partition, which always waits for that answer. Behind another batch, its sequence number is out of order.

| Option | Result |
|---|---|
| Close every connection that is older than the last abort | Not built. Each abort would disconnect a live producer, and KafkaJS does not repeat all requests |
| Wait 300 ms after an abort | Not built. It would delay every transaction that follows one |
| Check the connection after the verification | Built. It adds no wait, and no refusal of a connected client's own request |

**Cost.** A retry on a new connection that waits behind such a batch gets a retriable error once.

**Second fix.** The connection's end could arrive later than the verification. `RecentAborts` now knows when a producer's last abort marker arrived. A connection that is older than that, or than the leadership, must pass [a probe](../connection-probes.md).
That delays the first request after an abort or a leader change by up to 40 ms. Having the coordinator report its last abort would spare the leader changes, but needs a new stored field.

**Still open** if the client abandons a request without closing its connection, as KafkaJS does, or if a proxy passes the request on before it has the connection's end. Such a request equals a live one in every byte.

**Test.** `TransactionCoordinatorTest.timedOutRequestsOfAbortedTransactionDoNotJoinTheNextOne` committed both the record and the offset before the fix.
On real processes, none of 30 batches joined whose connection was closed behind them, and all 30 did on open connections.
