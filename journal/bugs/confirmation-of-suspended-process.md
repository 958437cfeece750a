# `confirm-stopped` was accepted for a suspended process

**Found by** a model-run review, and reproduced with SIGSTOP. Once resumed, such a broker can acknowledge writes that are lost.

**Cause.** The command took a broker that did not answer for a stopped one.

**Fix.** The kernel still accepts connections for a suspended process. The command connects and ends its output. A running process, or a proxy without a target, then closes the connection, with or without TLS.
If it stays open for 3 s or is reset, the command refuses.

**First attempt.** Waiting only for silence failed on real processes: the broker's watchdog accepted and closed the connection, like a proxy. It now resets it.

**Rejected.** A probe by the controller: its administrative requests would wait for it, and a proxy that never closes would leave an operator no way to make the statement.

**Cost.** Up to 3 s more for a machine that does not answer. Behind a proxy that resets such connections or keeps them open, the statement needs `kafka-configs.sh`.

**Limit.** A suspended machine, or a process whose listen backlog is full, sends nothing, exactly like a machine without power, for which the statement exists. The request itself makes no probe
(`HandoverTest.refusesConfirmationOfSuspendedBroker`, expected to fail).

**Test.** `RecoverCommandTest.refusesConfirmationOfSuspendedProcessButNotOfProxyWithoutTarget`.
