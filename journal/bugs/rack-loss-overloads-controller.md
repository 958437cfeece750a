# Open: a rack's loss overloads the active controller of 1,000 brokers

**Found by** the [run on 1,000 brokers](../time-at-full-size.md#1000-brokers). One cause is fixed. The rest has no test, and no reproduction on one machine.

**Symptom.** 333 brokers were killed, and restarted after 40 s. The controller fenced them after 1.8 s, in ten entries, which the brokers applied within a second. It saw their commit only 4 s later, and that of the next fencing 10 s later.
In the following 85 s the log grew by nine entries. No restarted broker could register, and partitions that waited for an ELR release or an expansion refused writes. Some sends expired.
That ended when the controller lost its leadership, 97 s after the kill. Its successor registered brokers at once, and began to unfence them 17 s later.

**Measured on the controller,** whose machine lost 3 to 37% of its time: its decision thread ran 40 to 50% of the time, the garbage collector used 0.3 cores, and the balancer's plan took 1.2 s of CPU time every 5 s, even while it could move nothing.
That thread was never stuck in one task for long, so the watchdog saw progress.

**Likely cause.** The survivors propose a shrink and then a confirmation for each of a million partitions. A broker without an answer for 1 to 8 s reconnects, and `ControllerChannel` sends all its pending requests again.
The controller decodes each copy, and `IsrProposalQueue` kept the copies of closed connections. It decides 8,192 proposals per commit, and notices a commit only between that input. So the delay causes more input.

**Fixed part.** The copies reached the limit of 16,384 open requests. The controller then refused every request, registrations included, and each broker repeated its own every 20 ms.
`IsrProposalTest.refusesNoRequestForCopiesOfProposalsThatWaitForSlowCommit` had 28,928 refusals in the simulator. The real run's refusals were not counted. A broker's reconnection now drops its undecided requests.
In [a second run](../time-at-full-size.md#the-rack-again-without-queued-copies), all partitions were writable after 23 s instead of 152, but the controller still saw the fencing's commit 6.6 s late.

**Options for the rest, none built.**

| Option | Effect |
|---|---|
| Keep a connection whose controller still answers heartbeats, or acknowledge a request on receipt | No copies |
| Decode requests on another thread, and handle commits before input | Entries follow each other at the speed of a commit |
| Proposals for groups of partitions | A hundredth of the work |
| No plan while the balancer is blocked | A quarter of a core |

A test needs simulated brokers that propose and repeat. The [variant that proposed](../partition-groups.md#results) is not in the repository.
