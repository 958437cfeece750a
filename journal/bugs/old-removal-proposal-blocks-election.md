# A dead leader's old removal proposal blocked an election

**Found by** a model-run test of recovery.

**Symptom** A link of an idle partition was cut, and later all three brokers were killed. The follower behind that link returned alone and was not elected, although it was
in the ISR and had only crashed.

**Cause** The controller kept the leader's proposal to remove that follower for as long as the leader was registered, and used it to release the follower from the ELR, even in the
entry that unfenced it.

**Fix** There are no removal proposals any more. A fencing moves the broker to the ELR, and only the leader's confirmation of the smaller ISR releases it, which a dead leader cannot send.
Limiting a proposal to one second came first, and left the same fault for a link that was cut within that second.

**Cost** After each fencing, writes resume one metadata entry later. That entry once took [100 to 270 ms](../leader-authority.md) on separate machines under load. [On one machine](../measurements-of-d2bcc586.md#feature-level-5), the median failover rose from about 80 to 105–125 ms.
If the controllers fail between the two entries, the partition waits as if they had failed before the first.

**Test** `RecoveryProgressTest.electsIsrMemberDespiteOldRemovalProposal`, and `electsIsrMemberThatCrashedJustAfterItsLinkWasCut`. `RemovalProposalTest` counts the entries.
