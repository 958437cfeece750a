# A reassignment let a leader commit an unreadable record alone

**Found by** a model's review of the code.

**Symptom.** In the simulator, with a min ISR of 1, a move to the leader and a stopped replica removed the only ELR member. The leader then acknowledged records after one that no follower could copy.
So did a cancellation that removed the last follower from the ISR and, with any min ISR, a move to the leader alone.

**Cause.** The leader [verifies its tail](undetected-tail-damage-committed-alone.md) before its own proposals, but the controller completes a move without one.

**Fix.** A move whose only electable target is the sole ISR member waits until the leader has released the ELR. If no other replica remains, the leader may do that below the min ISR.
A cancellation to several replicas keeps an added ISR member until a second original one is electable, or the leader removes that member.

**Cost.** Such a move waits for one proposal. If the tail is unreadable, it waits until an ELR member runs or all are unregistered. Such a cancellation stays in progress while the other original replicas are down.

**A move to one replica** first verified nothing if it removed an ISR follower. Now the leader proposes the target as the whole ISR, and the controller completes the move once that replica has released the ELR.
With a min ISR above 1, writes get a retriable error in between. See `doesNotCommitUnreadableTailAfterMoveThatRemovesIsrFollower`.

**Test.** `ElectionEvidenceTest`: `doesNotCommitUnreadableTailAfterReassignmentWithoutElrMembers`, `doesNotCommitUnreadableTailAfterMoveToLeaderAlone`,
`doesNotCommitUnreadableTailAfterMoveToLeaderAloneBelowMinIsr` and `doesNotCommitUnreadableTailAfterCancellation`.
