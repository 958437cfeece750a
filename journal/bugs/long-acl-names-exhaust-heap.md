# ACLs with long names exhausted the heap below `security.max.entries`

**Found by** a model-run test of a lead from the tests of clients.

**Symptom.** While a client created 190,000 ACLs with names of about 1,000 characters each, the controller exited with `OutOfMemoryError` at 512 MiB.

**Cause.** The limit counted entries, whose size varies by a factor of five. Every node holds all of them.

**Fix.** The controller also refuses a change that raises the total length of the names above 128 characters times `security.max.entries`.

That limit alone did not fit 512 MiB: see [the limit by heap size](metadata-exceeds-smallest-heap.md).

**Cost.** A cluster that needs more must raise that setting, and its nodes' memory. Each change sums over the principals, credentials and quotas.

**Test.** `SecurityAdministrationTest`.
