# A rack's loss overloaded the active controller of 1,000 brokers

**Found by** the [run on 1,000 brokers](../time-at-full-size.md#1000-brokers). A model-run test then showed it on one machine: six brokers with 400,000 partitions, and a controller with 0.13 cores.

**Symptom.** 333 brokers were killed, and restarted after 40 s. The controller fenced them after 1.8 s, in ten entries, which the brokers applied within a second. It saw their commit only 4 s later, and that of the next fencing 10 s later.
In the following 85 s the log grew by nine entries. No restarted broker could register, and partitions that waited for an ELR release or an expansion refused writes. Some sends expired.
That ended when the controller lost its leadership, 97 s after the kill. Its successor registered brokers at once, and began to unfence them 17 s later.

**Measured on the controller,** whose machine lost 3 to 37% of its time: its decision thread ran 40 to 50% of the time, the garbage collector used 0.3 cores, and the balancer's plan took 1.2 s of CPU time every 5 s, even while it could move nothing.
That thread was never stuck in one task for long, so the watchdog saw progress.

**Likely cause.** The survivors propose a shrink and then a confirmation for each of a million partitions. A broker without an answer for 1 to 8 s reconnects, and `ControllerChannel` sends all its pending requests again.
The controller decodes each copy, and `IsrProposalQueue` kept the copies of closed connections. It decides 8,192 proposals per commit, and notices a commit only between that input. So the delay causes more input.

**First fix, in 0.8.0.** The copies reached the limit of 16,384 open requests. The controller then refused every request, registrations included, and each broker repeated its own every 20 ms.
`IsrProposalTest.refusesNoRequestForCopiesOfProposalsThatWaitForSlowCommit` had 28,928 refusals in the simulator. The real run's refusals were not counted. A broker's reconnection now drops its undecided requests.
In [a second run](../time-at-full-size.md#the-rack-again-without-queued-copies), all partitions were writable after 23 s instead of 152, but the controller still saw the fencing's commit 6.6 s late.

**Second fix: delay causes no load.**

- `IsrProposalWindow` keeps two requests of at most 2,048 proposals in flight per broker, and merges those that wait. Proposals for which writes wait have a window of their own.
  Registrations and administration are therefore behind at most four requests on their connection.
- At level 9, each `ControllerStatus` has the age of the controller's oldest work: the unanswered probe of its loop, or an ISR request. A broker adds four times that to its timeout.
  A connection that is silent while the controller is idle is still replaced after 1 s.

| Option for "repeat nothing to a live controller" | Why not |
|---|---|
| Keep the connection while heartbeats are answered | A firewall that drops the one idle connection would then stall ISR changes for ever |
| A keep-alive request, or an acknowledgement on receipt | The busy loop would have to answer it |
| Compare with a probe on a second connection | Needs no format, but costs the slow controller a handshake per broker |
| TCP's own acknowledgements | Wrong behind a proxy, and with a closed window |

**Result** on one shared machine, one run: all ISRs were full 79 s after the restart, with no timeout and 11.8 s of the controller's CPU time. Every configuration change succeeded, in at most 6.5 s.
With 0.8.0, over 100,000 replicas were still out of sync after 150 s, and 10 of 11 changes timed out. The run on 1,000 brokers was not repeated.

[Grouped proposals](../grouped-isr-proposals.md) and [a shorter path](../deciding-a-rack.md) followed, and [1,000 brokers](../rack-at-full-size.md#1000-brokers) no longer overloaded the controller.

**Left by the second fix.** The work was finite, but per partition, until [proposals were grouped](../grouped-isr-proposals.md). Commits are not handled before input, and the balancer plans while it cannot act. A broker that reaches the controller through a standby learns no backlog.

**Cost.** A broker with more than 4,096 proposals needs several round trips for them.

**Test.** `SlowControllerTest`. Without the fix, it counts each proposal twice.
