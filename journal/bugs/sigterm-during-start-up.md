# SIGTERM during start-up gave exit status 143

**Found by** a model that read the code.

**Symptom.** A service manager would report a stop during WAL replay as a failure.

**Cause.** The shutdown hook was added after the start-up.

**Fix.** It is added first, and removed if the start-up fails.

**Cost.** None. A signal before the JVM has reached that code still gives 143.

**Test.** `NodeProcessTest`.
