# Fixed: a catch-up overtook the start of its session

**Found by** the run on 400 brokers, whose logs had two errors: "stops following: fromOffset=637 differs from endOffset=636".

**Symptom.** A follower ended its session as faulty, and the leader opened another after the stall timeout. No record was affected.

**Cause.** The follower had refused a direct start, and had left the ISR before its answer arrived. The acknowledgement of the refused entry then left nothing in flight, so the leader
began to send on the catch-up connection before the start had crossed the live link.

**Fix.** The catch-up also waits for the entry that follows the start.

**Test.** `LeaderChangeTest.sendsNoBacklogThatOvertakesTheStartAfterARefusedDirectStart`.
