# A command stayed with a broker that was cut off

**Found by** a model-run test of the operator's tools.

**Symptom.** A command failed after a minute if it first asked a broker that reached no controller and had only unreplicated partitions.

**Cause.** Such a broker does not count as isolated, so it keeps its connections, and the admin client sends every retry over the open one.

**Fix.** A broker closes a command's connection after each response for which it has waited in vain for the controllers. Closing in place of the response was rejected, because a command would then not report a missing majority.

**Cost.** During a controller outage, each request of a command opens a connection.

**Test.** `FrozenBrokerOperationsTest.disconnectsCommandFromBrokerThatReachesNoController`.
