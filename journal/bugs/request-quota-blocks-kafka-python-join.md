# A kafka-python consumer does not join its group while its request quota is in debt (open)

**Found by** a model-run test of clients under `request_percentage`.

**Symptom.** A new kafka-python 2.3 consumer read no record in 60 s, with over 45 failed SyncGroup attempts. librdkafka and KafkaJS read after 11 s.

**Cause.** A successful JoinGroup reports a throttle of 1 s. The client then fails its own SyncGroup with `NodeNotReadyError`, and joins again. That is the client's defect, but it was not run against Kafka.

**Fix.** None was tried. The broker could impose no request throttle on a successful JoinGroup, and leave the debt to SyncGroup.

**Test.** None yet.
