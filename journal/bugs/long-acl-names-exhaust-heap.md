# ACLs with long names exhausted the heap below `security.max.entries`

**Found by** a model-run test of a lead from the tests of clients.

**Symptom.** While a client created 190,000 ACLs with names of about 1,000 characters each, the controller exited with `OutOfMemoryError` at 512 MiB.

**Cause.** The limit counted entries, whose size varies by a factor of five. Every node holds all of them.

**Fix.** The controller also refuses a change that raises the total length of the names above 128 characters times `security.max.entries`.

Still open: 156,000 ACLs with resource names of 60 and principals of 90 characters are within that limit, and do not fit 512 MiB.

**Cost.** A cluster that needs more must raise that setting, and its nodes' memory. Each change sums over the principals, credentials and quotas.

**Test.** `SecurityAdministrationTest`.
