# Open: a client that keeps reconnecting exceeds its quota

**Found by** a model-run test of the clients.

**Symptom.** Under a quota of 100 KB/s, a client that reconnects once per second transfers a batch of 1 MB on each connection.

**Cause.** A throttle suspends only its connection. The first request of a new one is served, with at least one batch, whatever the account's debt.

**Why it is open.** [An earlier fix](quota-debt-outlasts-load.md) limits only the delay of the quota's other clients. Kafka allows the excess to producers, but sends such a consumer an empty response, which is not implemented here.

**Test.** `QuotaAccountsTest.limitsRateOfConsumerThatKeepsReconnecting` is expected to fail.
