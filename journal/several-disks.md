# Machines with several disks

A broker had one WAL and one directory, so a machine with twelve disks needed RAID, where one failure costs all its data or a parity write per sync, or twelve
hand-written configurations. In the second case nothing kept two replicas of a partition off one machine: a shared host name was only a penalty, and a lower one than a fenced broker.

| Option | Result |
|---|---|
| Several stores under one broker id | Not built. The WAL position is the proof of a disk's state in registrations, ISR proposals and elections, and would become a vector. Each I/O error halts the node, and would need a path per store instead |
| Several brokers in one JVM | Not built. The memory budget and the halt are process-wide, and one collector pause would stop all disks |
| One process per disk under a supervisor | Chosen. A disk's failure is a broker's failure, which the proofs, the models and the simulator already cover. It costs one JVM, one image and one set of connections per disk |

## The unit of failure is in the broker id

| Option | Result |
|---|---|
| The host name of the internal listener | Not built. All brokers of a test cluster share one, and a machine can have several |
| A host id in the registration | Designed first. A broker could register again with the host id of a peer, so that existing partitions would have two replicas on one machine. Each rule about a partition would also need the image, and the tools a new query |
| Ids derived from `node.id` and the directory's index | Chosen. A broker cannot change its node, `PartitionState` can count nodes alone, and no format changes. The price is long ids, and a reserved range |

Placement gives no partition two replicas on one node. **Wrong guess: that this alone makes the min ISR count machines.** A move between two disks of one node has both ends in the ISR,
and with the other replicas down those two would acknowledge writes. Keeping the new replica out of the ISR until the move completes would have needed a
second kind of completion. Instead each comparison with the min ISR uses `PartitionState.countNodes`. The protocol needs only that the leader and the controller use the same monotone function
of the ISR, so the models are unchanged. 

## Failures that other systems have had

| Failure | Here |
|---|---|
| A replica of an offline disk is created again, empty, on another disk (KAFKA-16234) | It is an added replica outside the ISR. A missing directory is not created on a node that has data |
| A disk fails during a move between disks (KAFKA-16297, KAFKA-16082) | The move is a reassignment, whose copies both have a name in the metadata |
| The report of a failed disk reaches no controller (KAFKA-15649) | The process halts or stalls, and the peers report that |
| A disk fails only on reads (KAFKA-16304) | The log is marked unreadable, its leader resigns, and [ranges are repaired](range-repair.md) |

`SeveralDirectoriesTest` has the first three. A quarter of the simulator's seeds with more brokers than replicas have nodes with several directories.

Three real nodes with two directories each went from 0.7.0 to 0.8.0, back, forward again and to level 8 with `upgrade`, under the load of `verify --bootstrap-server`. In that one run, every promise that it exercised held for 375,656 records.
