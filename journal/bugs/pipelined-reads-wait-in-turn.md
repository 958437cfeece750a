# Pipelined reads waited for the controllers one after another

**Found by** a model's review of the code.

**Symptom.** Until a broker noticed that it had lost the controllers, each pipelined Metadata or OffsetFetch request took another 250 ms.

**Cause.** Since [requests take effect in order](requests-of-one-connection-out-of-order.md), each started its wait for current metadata after the previous response.

**Fix.** OffsetFetch allows pipelining, and so does a Metadata request that names only existing topics. Other requests still wait in turn: they may create a topic, or their
responses may be too large to build many at once.

**Cost.** None.

**Test.** `PipelinedReadTest`.
