# The check of another broker's object exceeded the memory of a transfer

**Found by** a model's review of the code, and shown in the simulator.

**Symptom.** A leader read each object whole before it evicted the local records. After a leader change from a large broker to one with 512 MiB, four checks took 64 MiB of a 128 MiB heap, where 13 MB are reserved.

**Cause.** The uploader's heap decides an object's size, and the checker assumed its own.

**Fix.** `ObjectScan` reads a larger object's index, and then as many blocks at a time as fit into one transfer. `ObjectComparison` compares them part by part. An object of the broker's own size still takes one request.

**Cost.** Seven requests instead of one for 16 MiB on such a broker. A comparison ends at the first difference, so later damage in a different object is not reported.

**Test.** `TierProofTest.checksObjectOfLargerBrokerInParts`.
