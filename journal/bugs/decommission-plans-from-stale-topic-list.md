# Decommission planned from a stale list of topics

**Found by** a model's review of the code.

**Symptom** A broker with only unreplicated partitions reached no other node, and missed a new topic on broker 5. `decommission 5` asked it, and found nothing to move.
`cluster remove-node` reads the same list.

**Cause** Such a broker does not count as isolated, and answered ListConfigResources although no controller had confirmed its metadata.

**Fix** It closes the connection if the request includes topics, and the admin client asks another broker.
Such a broker also described a listed topic with its earlier replicas. It now closes the connection of a Metadata request for named topics too, if that has the commands' client id.

**Cost** Without a controller majority, ListConfigResources for topics times out, and so do `--dry-run` of `decommission`, `rebalance` and `recover`. Other clients still get Metadata.

**Test** `ConfigApisTest.listsTopicResourcesOnlyFromConfirmedMetadata` and `MetadataApiTest.describesTopicsToOperationsCommandsOnlyFromConfirmedMetadata`
