# Fixed: resuming a paced socket halted the broker

**Found by** one of about 400 training runs of `bin/aot-cache` on separate machines. Release 0.7.0 has it too.

**Symptom.** The broker exited with "epoll_ctl(..) failed with error(-2)" in `PacedIoHandler`.

**Cause.** When a paced client had filled its read buffer, its interest in the second epoll set became empty. Netty then removes the socket from the set, but still modifies it at the next change.

**Fix.** A paced socket always keeps `EPOLLERR` in both sets. No other code submits an empty interest.

**Test.** `ClientInputTest.resumesPacedInputAfterBackpressure`. A first version with a real client passed without the fix, because its socket was no longer paced when it resumed.
