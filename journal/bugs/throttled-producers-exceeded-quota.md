# Throttled producers were disconnected, and exceeded their quota

**Found by** a model-run test of the clients.

**Symptom** 260 producers with requests of 900 KB wrote 25 MB/s under a quota of 10 MB/s.

**Cause** A throttled connection kept a memory reservation for a request that the broker did not read. `request.read.timeout.ms` closed it,
and the first request of the next connection was served at once.

**Fix** A connection holds no reservation while it is throttled, and queues for one afterwards.

**Cost** None.

**Test** `ThrottledReservationTest`
