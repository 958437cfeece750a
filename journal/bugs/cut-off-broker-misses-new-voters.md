# A broker that was cut off while its voters were replaced stayed fenced

**Found by** a model-run test.

**Symptom.** A sole controller was replaced, and the new list written to every file, while one broker was cut off. It stayed fenced until a restart.

**Cause.** A broker read `controller.quorum.voters` only at its start.

**Fix.** It reloads the list as addresses to dial while most known voters are silent. The list of the start still decides everything else, such as the cluster to join and the address of a known voter.

Sending the voters in fencing notices was rejected: it needs a new format, and a peer that shares a partition.

**Cost.** None.

**Test.** `VoterChangeTest.runningObserverFindsReplacedVoterThroughReloadedList`.
