# APPEND to `cleanup.policy` turned deletion on

**Found by** a model-run test of storage.

**Symptom.** With the cluster-wide default `compact`, appending `compact` to a topic gave `delete,compact`, and retention removed all old keys.

**Cause.** `TopicConfigChanges` started APPEND and SUBTRACT from the built-in default.

**Fix.** They start from the value in force: the topic's, else the cluster-wide one, else the built-in one. Broker keys refuse both operations.

**Cost.** None.

**Test.** `TopicAdministrationTest.changesListFromClusterDefault`.
