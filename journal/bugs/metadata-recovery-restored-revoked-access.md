# A metadata recovery undid changes of users, ACLs, quotas and settings

**Found by** a model-run review, and reproduced in scenario tests.

**Symptom.** After restored controllers had run, `recover-metadata` brought back deleted users, old passwords, revoked ACLs and a lower `min.insync.replicas`, with one general warning.

**Cause.** It took them from the log with the highest Raft epoch, which was the outdated one.

**Fix.** A three-way merge. The epoch histories give the offset at which two logs diverged, and an inventory lists the last change of each key since its node's snapshot.
A key gets the value of the history that has changed it since. A log that reaches back to the divergence also proves that it has *not* changed a key, so one such log suffices.
If both may have changed it, a warning names the key. A topic's settings are one key, because only some combinations are valid, and the longer retention still prevails.

| Other option | Why not |
|---|---|
| Prefer the longer log, or the lower Raft epoch | Restored controllers may have served clients, and either log can have more elections |
| Take the union or the stricter value | A missing ACL may be a new one or a revoked one, and passwords have no order |
| Store the offset of its last change with every value | Exact, but not built: it adds to the snapshot and to every node's heap for up to 200,000 entries |

A later model-run test showed that the first fix read only one log of each history. That could be a broker's, which takes a snapshot after 128 KiB, so revoked access returned although a controller's log had the proof (2 of 2 runs).
The merge now combines all logs of a history that connect without a gap (`usesLogOfControllerIfOnlyBrokerOfItsHistoryHasSnapshot`).

**Still open.** If all inventoried nodes of both histories have taken a snapshot since they diverged, which takes at least 5,000 entries or 2 MiB on a controller and 128 KiB on a broker, the higher Raft epoch decides, with that warning
(`keepsChangeOfLostMetadataAfterSnapshotsOfBothHistories`, expected to fail).

**Cost.** An inventory has a new component, so `build` must be of the same release as `inventory`, or later.

**Tests.** `DivergedSettingsTest`, and `DivergedMetadataTest.keepsMinIsrThatTheLostMetadataHadRaised`.
