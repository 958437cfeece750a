# Deletions of other topics removed a live member

**Found by** a model-run test.

**Symptom.** A classic group was stable while over 1,000 unrelated topics were deleted, and its coordinator moved. A member's first commit of a partition then got `UNKNOWN_MEMBER_ID`. A member that committed nothing during the deletions needed no move.

**Cause.** The [check for a deleted topic](member-committed-deleted-topics-offset.md) searched the image's last 1,000 deletions, and assumed the worst beyond them. Only a commit advanced the member's offset in that list, and only in memory.

**Fix.** A member also has a 64-bit hash of its assigned topics' ids. If the list is incomplete but the hash still matches, none of them was deleted. Level 9 stores the hash; below it, a coordinator change loses it.

Storing each topic's creation offset would change the image and its snapshots. Storing the ids would cost 16 bytes for each member and topic.

**Cost.** 8 bytes for each member, and one parse of each assignment.

**Test.** `RecreatedTopicCommitTest.acceptsFirstCommitAfterManyDeletionsOfOtherTopics`.
