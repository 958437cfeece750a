# A controller that started from a snapshot reserved no deleted names

**Found by** a model's review of [the reservation of deleted names](group-request-resolved-recreated-topic.md).

**Symptom.** A topic was created again while a coordinator had not applied its deletion. That coordinator acknowledged a commit, which was removed with the old topic.

**Cause.** Reservations came only from the log entries that a controller had applied itself.

**Fix.** The image lists the last 1,000 deletions (`TopicDeletions`), and a controller reserves those that a snapshot has made it skip. If it has skipped earlier ones too, it reserves
all names until the unfenced brokers have reported current metadata.

Always reserving all names would need no new format, but one lagging or silent broker would then block every creation after a controller's restart.
Asking the broker for its topics is not enough, because it can still apply the old topic's creation afterwards.

**Cost.** Version 5 of the image in snapshots, with up to 260 KB of names, and so feature level 5 and a full stop. In a cluster that has deleted more than 1,000 topics,
a restarted controller creates no topic until every unfenced broker has reported.

**Test.** `TopicRecreationTest`: `keepsAcknowledgedCommitIfControllersLoadTheDeletionFromASnapshot`, `keepsAcknowledgedCommitIfTheSnapshotOmitsTheDeletion` and `delaysOnlyTheDeletedNameAfterControllerRestarts`.
