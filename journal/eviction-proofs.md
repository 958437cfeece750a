# The proof before an eviction

## The problem

Model-run tests of 0.8.0 lost records or read wrong ones in six ways. Each time an eviction rested on evidence that had outlived what it described: a read-back, an object's name, a deletion marker, a broker's own settings or a claim.
The options below were compared by reasoning and, where stated, by a model. Only the chosen ones were built, and nothing was timed.

## Objects that differ from the log

An object's aborted transactions and its compaction depend on records after its last batch. So an object can have the log's epoch and last checksum, and still belong to an undone history.

| Option | Result |
|---|---|
| Put the offset and epoch of the deciding record into the name | The log does not know where commit markers are, and the high watermark is too strict for a lagging replica. Objects of 0.7.0 and 0.8.0 would need a comparison anyway |
| Upload again, and let later leaders prefer the later epoch | No new format. But a leader that falls back, or that finds the replacement lost, serves the wrong object |
| Delete the wrong object | A late deletion of a deposed leader can remove the object on which its successor has evicted |
| Compare every object that overlaps the evicted offsets, and store a rejection marker for one that differs | Built. All remaining objects are equal, so the order of selection no longer matters for safety |

A leader compares only objects that it has not uploaded itself, so the usual object still costs one read. Below feature level 9 no marker is stored, and a different object stops the eviction.

**Wrong guess: that differences are rare enough for that.** A model-run test showed that the first failover of a formerly compacted topic stopped its evictions at level 8, because each replica compacts on its own.
There an object with the log's last batch and aborted transactions is now only uploaded again. Later leaders prefer that upload, but still fall back to the first one if it is lost.

**Wrong guess: that a verified replacement makes a rejection safe.** Two leaders can each reject the other's choice, if the first marker arrives late. The replacement first had to come from a later leader than the rejected object. A restore can reverse the order of epochs, so it is now always the rejecting leader's own upload.
`spec/eviction-proof.pml` fails without that rule.

**Wrong guess: that a rejection holds in every history.** A cluster was restored without its bucket, replaced an object, and was then restored to a later backup that had evicted the first object. It served the replacement.
A marker now names its controller term. If the metadata contradicts that term, the marker is void, and its object is preferred to the replacement.

**Wrong guess: that markers tell the histories apart.** A marker can be missing or void, and two objects may never have been compared. So a name now also has the epoch of its uploader's last committed batch.
The first option above failed as a test of validity, but works as [an order of preference](bugs/undone-object-outranked-its-replacement.md).

## Expiry

A read-back and a listing of the claims count for three sweeps and the barrier's timeout, 100 s by default. One function decides that for both. An expiring read-back could be repeated for ever while something else stops the eviction, so it is made only for offsets that can then go.

## The location

| Option | Result |
|---|---|
| Evict nothing while a partition's remote records are missing | Built for the levels below 9. It misses a partition that has no remote records yet |
| Record the first broker's location | The first broker may be the wrong one, and a restore with a copy of the bucket would need a new step |
| Record the endpoint too | Each node may have a gateway of its own. But leaving it out let a broker evict to the former server after a move, as a model-run test showed. A broker now yields if most nodes share one other endpoint |
| Record the location of most nodes, and move it only to one that has objects of the cluster | Built. An empty object keeps the directory from ever being empty, which also exposes another server's bucket of the same name |

## Copies

A copy with its original's addresses that starts first has nothing in its files that differs from a restart. The inode number and creation time of a file do differ, and survive reboots on ext4 and XFS.
[A token on each disk](storage-tier.md#who-owns-the-bucket) had been rejected, because one replaced disk would stop all uploads. Here any one broker with a stored token carries the claim to the next controller term, and the others follow that claim.

| Option | Result |
|---|---|
| Keep the token in a local file | A new broker of the copy has none, like an upgraded broker of the original |
| Include the machine's id or the device number | Both change when a volume moves to another host |
| Delay deletions, so that the original can object | A copy that starts second could object in the same way, and stop the original |

A block-level clone keeps its inodes, so a token also has [the identifier of a device](disk-fingerprints.md). If a clone has those and the original's addresses too, and starts first, no observation tells it from the original.

## Details of the rules in 0.9.0

**Before an eviction.** Local records go only if the leader has read their object back and checked it within the last three sweeps and 10 s. It also compares every object of another leader with its own log, aborted transactions included.
One that differs is replaced, and a marker keeps later leaders from serving it. Below feature level 9 there are no markers: an object that differs by more than its compaction keeps the partition's records local until you remove it or raise the level.
