# `confirm-stopped` was accepted for a broker that visibly ran

**Found by** a model-run review. A mistaken statement lets a cut-off leader acknowledge writes that are lost, and only an unfenced broker was refused.

**Fix.** The controller refuses while it or a standby receives the broker's heartbeats, or an active broker's link to it is alive. The command first asks the broker's client address,
because the harmful case is a broker that no node reaches but clients do.

**First attempt.** Judging by the latest heartbeats refused a right statement: a peer had reported the link just before both lost power. A refusal now needs a heartbeat that arrives in the second after the request.

**Second find.** A model-run test confirmed two isolated brokers that the command reached, and a write that they acknowledged later was lost. An isolated broker closes the connection instead of describing its cluster, and the timeout counted as stopped.
Now any response, such as that to ApiVersions, refuses the statement unless the address names another cluster. The admin client's count of responses shows that, so the probe needs no TLS or SASL code of its own.
An isolated broker of another cluster at that address is refused too, and the error names the way out.

**Third find.** A model-run test changed the operator's password while the broker was cut off. The broker refused the probe's login, which the count of responses omits, and the statement was accepted. A failed authentication now counts as an answer.
An unregistered broker was not probed at all, because the metadata drops its address. With `--dir`, the command takes that address from the cluster directory. Otherwise it only says that it cannot check, which is no fix:
that needs the address in the metadata, and so a new format (`refusesConfirmationOfUnregisteredBrokerWithoutDirectory` is expected to fail).

**Still open.** A model-run test confirmed two cut-off brokers that were at their `max.connections`. Such a broker accepts and closes a connection, like a proxy without a target, for which the statement is accepted. No fix was tried.
The command would have to refuse both, or the broker to reset the connection. `RecoverCommandTest.refusesConfirmationOfBrokerAtItsConnectionLimit` is expected to fail.

**Cost.** Administrative requests wait for that second if the first look would refuse. The command takes up to 10 s longer for a broker that accepts connections and does not answer.

**Limit.** Nobody hears a suspended machine ([a suspended process is found](confirmation-of-suspended-process.md)), or one that only other clients reach, and the earlier process of an active broker is not probed.
No rule can refuse the first two. The command and all nodes receive the same from them as from a machine without power, for which the statement must be accepted. Nor can the broker refuse writes when it runs on:
it sees what it sees in a controller outage, in which it must serve, and [a lease would depend on clocks](../handover.md#options). `partition.recovery.wait.ms` makes the same statement by a timer, and is off by default.

A model-run test found that an explicit `--dir` was ignored beside bootstrap servers. It is now used. **Open, and not attempted:** a broker at its `max.connections` accepts and closes, like a proxy without a target, and so counts as stopped.

**Tests.** `HandoverTest.refusesConfirmationWhileControllerHearsFencedBroker` and `refusesConfirmationWhilePeerHearsFencedBroker`; `RecoverCommandTest.refusesConfirmationOfBrokerThatAnswersClients`, `ConfirmStoppedTest` and `SecuredConfirmationTest`.
