# A firewall could forget the idle connections to the standbys

**Found by** a model-run test of the control plane.

**Symptom.** Behind connection tracking with a short idle timeout, 2 of 12 takeovers took 1.5 s. It did not repeat reliably.

**Cause.** Not confirmed. The request connections to the standbys carry nothing, and the kernel's first keep-alive came after two hours.

**Fix.** Every connection sends a TCP keep-alive after 10 idle seconds, and every 10 s from then on. The firewall run was not repeated.

**Cost.** Two small packets per idle connection every 10 s.

**Test.** `SystemRuntimeTest.schedulesKeepaliveOfIdleNodeConnectionWithinTenSeconds`.
