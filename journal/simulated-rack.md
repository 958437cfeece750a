# A rack's loss with simulated brokers

## Problem

The controller's overload with 1,000 brokers had shown only on 245 machines. The simulated brokers of `bench control-plane` sent heartbeats and fetched, but proposed nothing.

## Design

| Part | Choice | Reason |
|---|---|---|
| Heartbeats, echoes, registration, windows and repeats | The product's `QuorumSession`, on shared loops | A copy would not follow changes of the protocol. Grouped proposals needed no change here |
| The metadata | Each broker fetches every entry, and the first to receive it applies it to one shared image | A real observer's log and image for each broker would not fit into one process |
| The ISR rule | A small one of its own, with the product's timeouts | The product's needs followers and logs |
| The layout | The product's placer, as explicit assignments | Real brokers must hold none of these partitions. The topics are thus pinned, so the balancer plans but moves nothing |

## What failed first

- **Live brokers counted as crashed,** because their ports refused probes and they had no peers yet. Each simulated host now holds its address.
- **The set-up was quadratic:** 1,000 brokers each fetched 1,000 registrations and 500 entries of topics. One reader now fetches for all until the set-up ends.
- **The brokers fell 32 s behind,** because each review looked at every partition with a pending proposal. It now looks at one for each group.
- **The fencing seemed to take 7 s, and had committed after 2.4 s.** The shared loops were busy with the proposals that the first entry had caused. An idle observer now times each stage.

## Results

Simulated: 1,000 brokers, a million partitions and three controllers on four shared cores, one run each. Wall times mostly measure the shortage of cores. A run takes 90 s there.

| | e7f45f4b | 9e0fd162 |
|---|---|---|
| Loss: all confirmed, s | 44.6 | 11.0 |
| Its entries; the active controller's CPU seconds | 210; 57.6 | 33; 9.4 |
| Return: unfenced; full ISRs, s | 11.6; 35.4 | 5.3; 11.5 |
| Its entries; CPU seconds | 502; 39.2 | 76; 9.7 |

The later build has several changes, among them grouped proposals and [a cheaper balancer](balancer-cost.md). The largest part of what remains is the `heartbeat` loop, with a quarter of a core.
