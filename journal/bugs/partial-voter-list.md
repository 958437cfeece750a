# An empty broker did not join through one running controller of a partial list

**Found by** a model-run test of the control plane.

**Symptom.** A broker listed three of five controllers, of which two were down. It never joined the serving cluster.

**Cause.** It accepted a majority of the reported voters only after a change of the voters, so that a misplaced controller of another cluster could
not mislead it.

**Fix.** It also accepts that majority if the reported set has every listed controller at the listed address, so that none of them is misplaced.

**Cost.** None.

**Test.** `VoterChangeTest.emptyObserverJoinsThroughOneRunningVoterOfPartialList`.
