# `rolling-restart` omitted a briefly fenced broker, or failed while one was frozen

**Found by** a model-run test of the operator's tools.

**Symptom.** A broker that was paused during the last controller's restart kept its old process, and the command reported success. In other runs the command failed
after 60 s with "cannot reach an active controller", although one was active.

**Cause.** The command selected the unfenced brokers once, right after the controller failover. Also, Kafka's admin client checks `request.timeout.ms` only when its
thread wakes, and with one request in flight to a frozen broker it slept until the deadline of the whole call.

**Fix.** The command restarts every broker that runs at its start or at its end, waits for one that is fenced at its turn, and names those that it has not restarted.
The admin client refreshes its metadata every 2 s, which wakes the thread.

**Cost.** A broker that fails for good before its turn delays the end of the command until it is decommissioned, or until `--timeout`.

**Test.** `FrozenBrokerOperationsTest`.
