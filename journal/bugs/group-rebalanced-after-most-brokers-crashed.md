# A group rebalanced after most brokers had crashed

**Found by** the model-run final check of 0.9.0, in one of five random runs and in 2 of 20 targeted rounds.

**Symptom.** Three of four brokers were killed at once. A Java `classic` group whose members all lived then rebalanced for 2.4 s, and five commits failed. No record or offset was lost.

**Cause.** Not established. The client's log suggests that its rebootstrap had cleared its metadata, after which it rejoined. Kafka was not compared.

**Open.** No fix was tried, and no test shows it.
