# The fault tester

## Problem

The simulator cannot find a bug in the real runtime, the launcher or a stock client's reaction. Users also need a way to check the
promises themselves, without root and without risk to their machine's network.

## Decisions

None of the alternatives was built.

- **Everything runs inside private user, network, mount and process namespaces.** Named namespaces on the host need root and survive a
  crash of the tester. Here the kernel removes the nodes, links and filter rules when the command ends.
- **Each node has its own namespace, routed through the tester's.** Distinct loopback addresses would be simpler, but outbound
  connections would all come from 127.0.0.1, so no rule could tell the nodes apart. One nftables table holds every cut.
- **Direct clients ignore metadata.** A stock client leaves a deposed leader as soon as it can, so it almost never tests fencing.
- **The leader epoch of a write is read from its stored batch,** because a Produce response does not carry it.
- **Metadata order is checked from outside.** Marker topics are never deleted and leader epochs only grow, so all the states that
  brokers report must form one chain.
- **One fault at a time, with full recovery between.** That makes "a controller fault moves no leader" checkable. The price is that
  faults never overlap: the first full run (28 kinds, 285,063 acknowledged records) found nothing, while the independent check, which
  overlaps faults, found duplicates.

## The checks in 0.9.0

**Direct clients** ignore metadata: they write to every
partition on every broker, with `acks=1` and `acks=all`, and ask every broker for records, end offsets, committed offsets
and metadata. A deposed or cut-off leader is therefore always being asked.
