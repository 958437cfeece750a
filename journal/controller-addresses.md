# Controller addresses and restored copies

## The fault

An independent check replaced controllers with `add-node` and `remove-node` and then changed the addresses in all configuration files.
With two of three voters replaced, no controller was elected. It also restored a cold backup elsewhere while the original ran: the copy
dialed the live cluster, and a live controller halted.

`ControllerDirectory` applied `controller.quorum.voters` to the initial voters only. An added voter kept the address of its log entry for
ever. That exception had a purpose: a voter that is removed and added again elsewhere must be found by nodes whose list is outdated.

`AddressChangeTest` (simulated) has the sequences. Before the fix, its eight cases with a moved cluster or a copy all failed: the copy
elected nobody in 60 s.

## Options

A copy has the cluster id, the directory ids and the secret of its original. Only its configuration differs.

| Option | Why not, or why |
|---|---|
| The configuration wins for every voter | Necessary, but not enough. A copy whose list omits one voter still dials that voter's original, and a voter that is added again elsewhere is lost until every node has restarted |
| Adopt the address that a voter announces, as KRaft's `UpdateVoter` does | The simplest way to move, but a copy's controller would take over its original's id during any restart of that original |
| In the handshake, refuse an id that is already connected from elsewhere | Covers all protocols at once. But after a power loss the old connections stay half open, and would lock out a node that returns on a new IP address |
| Store the last configuration and detect a change | The data of the released version has no such file |
| **Addresses as identity, checked by both sides** | Chosen. Needs no stored state and no timeout |

None of the rejected options was built. The chosen rules:

1. The configuration overrides the log. Once they differ for one voter, the log's other addresses are not dialed until a running
   controller confirms them (`ControllerAddresses`). The original never dials the copy, so it confirms nothing.
2. A controller admits a voter only at the address that it has for that id, or at the one with which the log added it. It admits a
   non-voter only if both agree on the voters' addresses. This stops a copy whose list names a live controller by mistake.
3. Controllers report the voters to which they are connected, so that running nodes follow a move without a restart.
4. A broker accepts a replication link only from the sender's registered address. Before, any later broker epoch was enough. A copy's
   broker has one as soon as it registers in the copy, and it dials the original's brokers until their copies have registered too.
   That hole was found by reading; the check had not hit it.

A wrong first idea was to leave a refused ping unanswered. Two controllers that know each other under aliases would then never learn what
the other advertises. The pong is sent, without the voter set.

A second mistake was to check only a connection's first ping. A peer's report from just before a move then replaced the new address for
good, and the moved voter followed a leader by its pongs while it received no entries. Every ping now confirms the address again. That
alone did not help: the advertised address was stored by node id, so the new one passed for an alias of the old. It is stored by dialed address.

## Limit

A copy's broker whose own list names the live controllers is, to them, a second process with a used id. Its registration is refused
while the original is unfenced. In one run with real processes, three such brokers from a copy that had been restarted four times exited with
"node.id is in use", and the live cluster kept its epoch and its records. Such a broker is [no witness](bugs/restored-copy-answers-as-witness.md)
unless it registers, or advertises its original's address. A new secret for the copy excludes that too.
