# One flipped bit in a frame's length disabled a link between nodes

**Found by** a model-run test of the control plane.

**Symptom.** A partition with two replicas acknowledged no write for the 120 s of the test.

**Cause.** The [checksum](node-frames-without-checksum.md) was checked only once the claimed 1 MiB had arrived, and each byte until then restarted the link's timeout.

**Fix.** The length has a checksum of its own, which is checked as soon as it arrives.

**Cost.** Four more bytes per frame.

**Test.** `SystemRuntimeTest.closesNodeConnectionInsteadOfDeliveringChangedFrame` now changes the length too.
