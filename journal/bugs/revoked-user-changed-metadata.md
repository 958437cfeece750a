# A revoked user changed the metadata through a lagging broker

**Found by** a model-run test of the clients.

**Symptom** After the deletion of her ACLs was acknowledged, a user sent CreateAcls to a paused broker, and had all rights again.

**Cause** The broker authorized the request on arrival, against its stale image, and the controller trusts brokers.

**Fix** While ACLs are enforced, every request that changes metadata passes `AuthorizationBarrier` before it is authorized. It is dropped if
its connection has closed meanwhile, for example because its credential was deleted. Log levels still need no controller.

**Cost** With ACLs, such a request takes one more round trip to the controller. Without a controller, a denied one gets a timeout instead of
the denial.

**Test** `RevocationTest`
