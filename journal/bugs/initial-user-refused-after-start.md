# A new cluster refused its initial user

**Found by** a model-run test of clients.

**Symptom.** Just after `cluster start` had returned, the initial user's password was reported as invalid, which clients treat as final.

**Cause.** The first maintenance round created the user, 100 ms after the election. Brokers could be active before that.

**Fix.** The controller creates the user as it becomes active, before it registers any broker.

**Cost.** None.

**Test.** `RegistrationTest.activatesNoBrokerBeforeTheInitialUserExists`.
