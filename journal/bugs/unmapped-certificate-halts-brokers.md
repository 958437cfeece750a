# A certificate without a mapping rule halted every broker

**Found by** a model-run stress test and a model-run code review.

**Symptom** A stock client with a trusted certificate that matched no `ssl.principal.mapping.rules` halted each bootstrap server in turn.

**Cause** The subject was mapped inside a callback of the Metadata handler, and threw. Only the first, synchronous call of a handler was
contained.

**Fix** The subject is mapped at the first frame, and a failure closes the connection. The callbacks of the admin, Produce, Fetch, offset
and SASL handlers, and of `ResponseWorker`, run through `RequestContext.runContained`. A failed Fetch releases its disk budget and
invalidates its session. An exception inside an append or a deletion now halts the node, inline too, because the partition may be half
changed.

**Cost** None measured.

**Test** `CertificatePrincipalTest.closesConnectionWhoseSubjectHasNoMappingRule`, `RequestFailureTest`,
`KafkaServerTest.containsFailureOfWorkerCallbackAndServesNextTask`
