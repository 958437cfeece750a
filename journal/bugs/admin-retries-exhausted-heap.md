# Administrative retries exhausted a broker's heap without a controller

**Found by** a model-run test of real processes.

**Symptom.** With no active controller, 30 admin clients each deleted 12,000 topics once. Their broker of 512 MiB exited with `OutOfMemoryError` within 30 s.

**Cause.** The broker closed the largest holders of client memory, and released their charges. But each request stayed in the queue for the controller until its timeout, while its client sent it again.

**Fix.** The waits for current metadata and for current ACLs end at the disconnect, and drop their reference to the request. A first version missed connections that had closed while a worker prepared the request, and the broker still exited.

**Test.** `RepeatedAdminRequestTest.endsRequestAtDisconnectWhileNoControllerIsActive`.
