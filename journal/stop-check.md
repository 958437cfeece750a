# The stop check runs in the cluster

**Problem.** `safe-to-stop` inferred from "unfenced" that a broker can sync, vote and follow an ISR change. Each inference had a counterexample.
The command also read every partition twice, and needed a client connection to each ISR member.

**Options.** Only the last was built, and none was timed.

- Fence such brokers. Slow metadata writes on shared disks could then fence many.
- Let the active controller probe them. A broker replaces a controller connection that is silent for 1 s, so a hung disk would disturb ISR changes.
- Let the queried broker probe them on the internal port. Each passes a metadata barrier, rewrites the file that a vote changes, and waits for its WAL.
  `StopRule` then decides on metadata that is confirmed after the probes.

The query is a DescribeConfigs resource of the unused type 0, so Kafka's admin client supplies TLS, SASL and the choice of a broker.
Earlier releases answer INVALID_REQUEST, by which `rolling-restart` refuses them before it stops a node.

A first version probed only brokers, and so counted a standby controller whose disk had hung since the last metadata entry. Each voter now rewrites its vote file too.
