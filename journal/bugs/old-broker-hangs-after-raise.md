# A broker of the previous release that had missed the raise never exited

**Found by** a model-run test.

**Symptom.** It was down during `raise-feature-level`, started with 0.8.0, and logged "the message has feature level=9" every 5 s.

**Cause.** The controllers sent the metadata log in frames of the new level, so it never read the entry at which it exits.

**Fix.** They send those frames at level 7 at most, where their layout last changed.

Exiting at any frame of a higher level was rejected: it does not help 0.8.0, and a controller of another cluster at a stale address could stop a broker.

**Cost.** A later change of those messages must raise `FetchProtocol.MAX_MESSAGE_LEVEL`.

**Test.** `FetchLevelTest`.
