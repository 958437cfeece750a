# A topic was created long after its client had disconnected

**Found by** a lead of a model-run test of clients.

**Symptom.** A paused broker forwarded a CreateTopics when it resumed.

**Cause.** Only requests that waited for current metadata checked their connection.

**Fix.** CreateTopics waits too.

**Cost.** One more round trip to the controller.

**Test.** `RepeatedAdminRequestTest.dropsAbandonedCreation`.
