# The dashboard showed unknown values as zero, empty or exact

**Found by** a model-run test of the page in Chromium.

**Symptoms, causes and fixes.**

| Symptom | Cause | Fix |
|---|---|---|
| A group behind a second open transaction had lag 0 and no mark | Only the oldest transaction was named | Each row of `/lag.json` has `blockedRecordCount`, from offsets that the brokers already report |
| "unknown (0 to 5,000)" ranked below lag 1 | The sort key was the lower bound, and -1 for any unknown number | The key is the upper bound plus the blocked records. An unknown number sorts as the highest |
| "List all" said "No partition matches" without a quorum, and a failed search never ended | A missing answer, a failure and an empty answer were not distinguished | `describeUnknownLookup` decides for both partition tables |
| A sort covered only the fetched rows | The page sorted after the controller had truncated | The controller sorts all matches. Any other truncated table says how many rows it sorts |
| "Since" was a minute late after all controllers had restarted | Without a last heartbeat, the fencing was shown as the start | A start whose first phase is unknown is shown as "before" that time |
| The election after that restart was missing | An election needed a known predecessor | A controller always records its own election after epoch 1, with an unknown duration if it knew no predecessor |
| `Orders-7` matched nothing | Only topic names were compared in any case | Partition names are too |

The page now also reports lag rows that did not fit the controller's heap, and a sort heading keeps the focus.

**Rejected, not measured.** Fetching all matches to sort them in the page would transfer up to 200,000 rows every second.

**Cost.** One more number in each row of `/lag.json`, and one more lookup each second while "Partitions at risk" is sorted.
A new cluster whose first election needs a second epoch lists that election. No message between nodes changed.

**Tests.** `DashboardAccuracyTest.marksEveryBlockedGroupAndRanksByUpperBound` and `showsUnknownRiskAndUnobservedTimesAfterLossOfQuorum`,
`DashboardScaleTest.sortsAllMatchesInsteadOfFetchedRows` and `findsPartitionInAnyCaseAndReportsFailedSearch`, and `LagCalculatorTest`.
