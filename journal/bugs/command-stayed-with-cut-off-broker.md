# A command stayed with a broker that was cut off

**Found by** a model-run test of the operator's tools.

**Symptom.** `decommission` failed with "No controller confirmed in time" if it asked a broker that reached no controller, had only unreplicated partitions and had missed a topic. On real processes, the seventh run failed.

**Cause.** Such a broker does not count as isolated, so it keeps its connections, and the admin client prefers an open one. The description of a topic was not repeated.

**Fix.** A broker closes a command's connection after each response for which it has waited in vain for the controllers, after which 30 of 30 runs passed. The command also repeats that description once. Closing in place of the response was rejected, because a command would then not report a missing majority.

**Cost.** During a controller outage, each request of a command opens a connection.

**Test.** `FrozenBrokerOperationsTest.disconnectsCommandFromBrokerThatReachesNoController` and `repeatsTopicDescriptionThatCutOffBrokerCouldNotConfirm`.
