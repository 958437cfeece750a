# With one controller stopped, a cut between the active one and the brokers took over 1 s

**Found by** a model-run test of the control plane.

**Symptom.** A change was acknowledged 1.0 to 1.8 s after the cut.

**Cause.** Two timeouts ran in sequence. A broker used a relay after 500 ms. Only its entry made the leader ask the witnesses, whose silence counted
after 600 ms more.

**Fix.** The leader asks the witnesses whenever the next entry would need them, so both timeouts start at the cut. A shorter witness timeout was
rejected, because busy brokers would cause elections.

**Cost.** A heartbeat to each of at most nine witnesses every 30 ms, while only a bare majority of the voters is current.

**Test.** `WitnessTest.countsSilenceOfWitnessesFromBeforeTheEntry`.
