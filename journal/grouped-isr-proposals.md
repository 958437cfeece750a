# ISR proposals by groups of partitions

## Problem

The metadata has stored and logged [groups of partitions](partition-groups.md) since level 7, but leaders still proposed for each partition. A rack's loss caused 324,000 proposals on 400 brokers, and
[overloaded the controller](bugs/rack-loss-overloads-controller.md) of 1,000. A trace of 400 real brokers before this change showed two more costs, both on the brokers:

- From 0.15 to 0.95 s after a rack's kill, while writes waited for the new leaderships, the survivors proposed about 200,000 confirmations. No write waits for those, but they change every partition again, and all brokers applied them in that same second.
- The rack's return took 821 ISR entries for 842 requests. The controller was fast enough to give nearly each request its own entry, which all 400 brokers then fetched, applied and synced.

## Options

| Option | Outcome |
|---|---|
| **State each ISR once, with masks of up to 64 partitions and their epochs** | Built. Each partition stays a compare-and-set with its own outcome, so no rule of `spec/partition.pml` changes |
| Send the sum of a group's partition epochs, which only grow | Not built. It saves 2 bytes per partition, but one changed partition fails its whole group, and the others then need a definite outcome too |
| Group by equal epochs | Not built: epochs drift apart, so the groups would shrink for ever |
| One statement about a peer: "all my partitions up to this metadata offset" | Not built. Followers catch up partition by partition, so an expansion would need a list of exceptions, and the maximal ISR a new safety rule |
| Merge a leader's waiting requests up to 2,048 groups instead of partitions | Built first, and removed. A dense broker would apply tens of thousands of its own replicas in one task |
| Let leaders delay their shrinks in expectation of a fencing | Not built. A shrink that arrives first makes its partitions writable, and is the only remedy if no fencing comes. A superseded one now costs one comparison |
| Release an ELR on the leader's echo alone, or on none | Not built: replicas that fail together would no longer all stay eligible (`spec/release.pml`) |

## What was built

1. **Groups.** From level 9, `IsrProposalGrouping` turns a leader's proposals into one `ChangeIsrGroups`. `IsrChanges` compares two epochs per partition, and runs every other rule once per group.
   The controller groups a request of a lower level with the same class, so there is one decision path. A request and its response take under 4 bytes per partition in `GroupedIsrProposalTest`.
2. **Two queues.** Shrinks, handovers, releases of ELRs and changes below the min ISR travel in requests of their own, and have their own entry in flight. Before, one such proposal made its whole request urgent, and it waited for the commit of any other ISR entry.
3. **A linger.** The other requests wait 0.5 ms per registered broker, and at most 250 ms. The cost of an entry grows with the brokers, so their rate falls with them. Below level 9 there is none:
   a request does not state its urgency there, so a superseded shrink would linger and fill the window of its sender's releases.
4. **Later confirmations.** When more than eight brokers are fenced, `ConfirmationDelay` postpones the release of former members by 10 ms for each further one, and by at most 2 s. It runs on the leader,
   because a proposal that waited at the controller for that long would block its partition's next one.

An entry holds 8,192 groups, and 256 partitions per registered broker but at least 8,192. That keeps a fencing from waiting long for the task that plans it.

## Results

`bench control-plane -w large --with brokers=3,topics=30,controllers=1,durationSeconds=5,warmupSeconds=0 --simulated-brokers 999 --phases kill-rack`: 999 **simulated** brokers with 999,000 partitions. 3e632643 ran alternately with a build that reverts this work.
Everything shared four cores of a busy machine, so **only the counts and CPU times are results**, and no gain in wall time is claimed.

| Three runs each | Before | After |
|---|---|---|
| The loss: entries | 187, 193, 168 | 27, 30, 29 |
| The decision thread's CPU seconds | 4.3, 3.9, 4.8 | 1.6, 1.6, 1.6 |
| The controller process's | 18.7, 16.5, 24.7 | 9.9, 11.9, 11.8 |
| Seconds until writable, which follow the fencing | 4.7, 5.2, 9.1 | 3.4, 7.0, 5.6 |
| The return: entries with expansions | 162, 180, 153 | 23, 24, 22 |
| The decision thread's CPU seconds | 3.8, 4.4, 4.6 | 1.5, 1.5, 1.5 |
| The controller process's | 19.6, 21.7, 26.8 | 11.2, 11.0, 10.7 |
| Seconds from the restart until full ISRs | 12.0, 12.7, 16.0 | 7.3, 7.7, 7.5 |

The first three changes were not measured separately. The fourth does not change these counts: the loss took 28 to 30 entries without it. It only moves work on real brokers out of the failover, and **that gain is not measured**.

Six real brokers with 200,000 partitions, and a controller that shared its core with 12 busy loops: the return cost the controller 2.2 and 2.6 CPU-s in two runs instead of 4.5 in one, and a configuration change waited at most 1.2 s instead of 2.8.
A profile of a leader there had about 8 µs of reviews and proposals per leadership, which is 12 ms for 1,500. So its reviews stay per partition.

**Wrong guess: that a seed's buffer leak came from this change.** The new timing let a broker set a cache's timer of 5 s while its simulated clock ran at a twentieth of its rate. The simulator fired it after 100 s, although the fault had ended.

## Costs

- After a rack's loss, its replicas stay former members for up to 2.25 s. If both other replicas lose power in that time, the election waits for the rack too. With 400 brokers the confirmations took about 1 s before.
- A partition has one pending proposal, and commits wait for a proposed member. If that member fails while its expansion lingers, the partition's writes wait for up to 250 ms more.
- A replica of a large cluster rejoins its ISR up to 250 ms later.

## What remains

- A partition whose echo is late still waits for a second entry, although that no longer queues behind other proposals.
- Leaders still propose shrinks when a fencing takes longer than 350 ms: 660,000 in those starved runs, and 2,800 on 400 real brokers.
- The return takes 23 entries rather than a few, because groups had only about seven partitions there. ISR proposals were a third of the decision thread's profile, which was otherwise flat.
- Confirmations still change every partition once more, on every broker.

## Details of the rules in 0.9.0

**Confirmations.** When more than eight brokers are fenced together, a leader that would record the WAL positions of the remaining ISR first waits 10 ms for each further one, and at most 2 s.

**Proposals.** The controller commits a leader's proposal at once if it removes a member, or if its partition has an ELR or is below its min ISR. From feature level 9, any other waits 0.5 ms for each registered broker, and at most 250 ms,
  so that many share one metadata entry.

**Echoes.** If dozens of brokers fail, the controller waits up to 200 ms for the echoes of their peers. After the first 25 ms, each of those brokers waits only for its own peers, silent ones included.
