# Topic defaults, live settings and the configuration report

## The findings

An evaluation from the manual alone, as a Kafka operator would do it, stopped at three points:

- `log.retention.ms`, `min.insync.replicas` and `message.max.bytes` could be set neither with `kafka-configs` nor in a file. Log levels,
  connection limits and certificates needed a restart.
- A Kafka `server.properties` of 34 lines took 23 starts, with one error each.
- `log.dirs="data"`, or a comment after the value, started the node on a new, empty directory without a message.

The first was a consequence of a sound rule: a topic's configuration depends on the metadata log alone, so that the controller and all
replicas agree on the minimum ISR. The mistake was to conclude that defaults must be constants.

## Where topic defaults live

None of the rejected options was built, so there are no figures for them.

| Option | Assessment |
|---|---|
| Each broker's file, as in Kafka | Replicas of one partition could disagree on the minimum ISR, on which elections depend |
| Brokers send their file's values when they register, and the last one wins | Familiar to operators. But one broker with an old file would shorten the retention of every topic |
| Copy the defaults into each topic at its creation | Simple, but a later change would miss the existing topics, unlike in Kafka |
| **Two layers in the metadata log: `kafka-configs`, then the controllers' files** | Chosen. It reuses the record of dynamic broker keys, so no format changes |

A change reconfigures every topic in one batch, through the path of a single topic's change. Its cost is proportional to the number of topics,
and it is rare. Two decisions follow from the rule that a mistake must not delete records:

- A key that the active controller's file lacks keeps its stored value. The first idea was to replace the whole layer, and then a failover to a freshly
  installed controller would have turned unlimited retention into 7 days.
- The offsets topic inherits only the minimum ISR. It overrides `retention.ms` but not `retention.bytes`, so a cluster-wide size limit would
  have deleted committed offsets.

## Reloading

Kafka reloads a key store when `kafka-configs` sets its path again, per broker. Controllers have no such endpoint here, and tools that renew
certificates only replace files. So each node polls its files every 2 s. A watch service was rejected, because Kubernetes swaps a symbolic link
above the file. The same poll covers the cluster secret, whose rotation took three rolling restarts, and `logger.levels`, which reaches
controllers and works without a quorum. Switching node-to-node TLS on or off still needs a full stop.

## The report

A key is applied, ignored or refused. It is refused if ignoring it would surprise its operator, which often depends on the value:
`unclean.leader.election.enable=false` is ignored and `true` is refused. A combined broker and controller file of 30 keys, with which Kafka 4.4 ran,
gave 9 applied and 9 ignored keys and 14 refusals, two of them for missing keys, in one run.

That run showed a case that the three outcomes missed. `broker.heartbeat.interval.ms=2000` is valid and has Kafka's meaning, but against a
session timeout of 350 ms it gets the broker fenced. Three such keys now carry a warning when their value is of Kafka's magnitude.

For `log.dirs`, refusing every directory that does not exist would have been safest, but first starts rely on its creation. A path without
data is refused if it has quotes, a comment or a variable, or if a name within two edits holds a node's data. Names that differ only in a
number are exempt, since they belong to different nodes. A path with data is always accepted, because an earlier start may have created it.
