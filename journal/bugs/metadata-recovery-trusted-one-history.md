# A metadata recovery trusted the outdated history

**Found by** a model-run test of 0.8.0 on real processes. Controllers that start on an older image win an election before the brokers halt, so the
log with the highest Raft epoch is the one that lacks the most. `recover-metadata` took almost everything from that log.

| How it showed | Cause |
|---|---|
| After a lost move from [1, 2, 3] to [3, 4, 5], brokers 4 and 5 deleted their complete logs, and one disk failure lost all records | Holders were assigned only if none of them was a replica in the base image |
| With `--without 3,4`, an empty log led a partition that had moved to those brokers | Absent replicas and completeness were read from the base image alone |
| The empty disk of a recently added broker was elected beside an intact replica | The base image had no registration for either, so the election neither checked the disk nor waited |
| A restored topic got an outdated `retention.ms`, which deleted records | The inventory with the lowest node id won. A topic that the base image had kept its outdated retention too |
| A former leader with one uncommitted record undid a DeleteRecords | A longer log was preferred whatever its start offset |
| After the first fix, a replica that had missed the deletion of records in the object store still led | Inventories and elections compared local start offsets. Both now use the earliest offset |

**Fix.** `MetadataHistories` finds the latest inventory of each history, and every decision reads all of them.

- `PartitionPlanner` makes every current holder, and every absent replica of any history, a source of the partition's reassignment. A log counts as complete only if it is so in
  every history. The target is that of the history whose replicas hold the recent logs. A longer log with a lower start offset is preferred only if its broker followed another history.
- `RecoveredBrokers` registers every replica's broker, with its latest registration in any inventory, or else with its inventoried directory alone.
- `RetentionMerge` gives each topic the settings that keep the most. It compares effective values, so a changed cluster default counts.
- `LostTopics` restores every topic of every history, and repeats a deletion unless the topic may have received records in another one. Before, a topic that had been
  deleted and created again came back empty, and its successor became `recovered-TOPIC_ID`.

**Rejected.** Taking the lost history as the base: the restored controllers may have served for days, and no position shows which history has the newer value of a setting.
A three-way merge would, but no inventory has the image at the fork. Making the election wait for the holder of the higher start offset: it then elects the later epoch, and
drops the records that the other history has acknowledged.

**Cost.** `build` holds one image for each history. If the lost metadata had shortened a retention, the longer one returns, with a warning. Users, ACLs and quotas still come from the base.

**Tests.** `DivergedMetadataTest`: its 9 cases of lost metadata failed before. `MetadataLossSeedsTest` draws moves, added brokers, second disks, deletions and setting changes, and then
absent brokers, a start order and a failed disk: 11 of its 24 seeds failed before, and 300 seeds pass.
