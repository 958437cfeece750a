# A refused restart was later performed without a safety check

**Found by** a model's review of the code.

**Symptom.** After the launcher had refused to stop a node, the next `rolling-restart` of any node restarted that one first.

**Cause.** The refusal left the `restarting` marker, and the completion of an interrupted restart stopped every marked node.

**Fix.** A refusal removes the markers of running nodes. The completion sends no signal: it waits for the exit, and starts only nodes that have stopped.

**Cost.** After an interruption between the marker and the signal, the repetition waits 35 s.

**Test.** `OperationReportsTest.doesNotResumeRefusedRestart`.
