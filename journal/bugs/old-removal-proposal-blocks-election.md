# A dead leader's old removal proposal blocked an election

**Found by** a model-run test of recovery.

**Symptom** A link of an idle partition was cut, and later all three brokers were killed. The follower behind that link returned alone and was not elected, although it was
in the ISR and had only crashed.

**Cause** The controller kept the leader's proposal to remove that follower for as long as the leader was registered, and used it to release the follower from the ELR, even in the
entry that unfenced it.

**Fix** A proposal counts for a peer only during the first second, and only in an entry that shrinks the ISR. Otherwise the leader must confirm the smaller ISR, which a dead one cannot.

**Cost** If a broker fails more than a second after a leader lost its link to it, writes resume one metadata entry later. A cut less than a second before all replicas fail can still
end the follower's eligibility, as its removal from a busy partition would.

That case stays open. The controller receives the same messages if the follower fails first and the leader just after its proposal. Closing it would take a confirmation from the
leader after every fencing, which adds a metadata entry to each failover. No record is lost: the follower remains a candidate, and the election waits for the others.

**Test** `RecoveryProgressTest.electsIsrMemberDespiteOldRemovalProposal`, and `electsIsrMemberThatCrashedJustAfterItsLinkWasCut`, which is expected to fail
