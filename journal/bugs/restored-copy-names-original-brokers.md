# A restored copy sent its clients to the original cluster

**Found by** a model-run test of backup and restore.

**Symptom.** The copy's first broker listed the five others at the original's addresses. A producer of the copy wrote all its records into the original.

**Cause.** The backup had those brokers unfenced, and the failure detector fences nobody while most brokers are unreachable.

**Fix.** The metadata records the controllers' advertised addresses. If none of them is left, the active controller fences all brokers before it commits
anything else. Those processes could not reach it anyway. A log without recorded addresses, which is that of an upgrade by full stop, is treated alike.

A copy's controllers may keep their addresses, for example loopback ones. So all brokers are also fenced when one registers another client address while no
unfenced broker has ever sent a heartbeat to the active controller's process.

Comparing with the addresses in the voter set was rejected: they are never updated, so every later takeover would fence the fleet.

**Cost.** When all controllers move at once, each broker is fenced until it restarts, which the manual already required.

**Test.** `RestoredCopyTest`.
