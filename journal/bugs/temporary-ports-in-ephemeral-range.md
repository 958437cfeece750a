# Fixed: a temporary cluster took its ports from the ephemeral range

**Found by** `bin/aot-cache create`, which failed with "Address already in use" on 2 of 69 machines. Their ephemeral ports start at 16384.

**Cause.** `FreePorts` chose from 10000 to 19000, so a node's outbound connection could take a port that the next node was about to bind.

**Fix.** The range ends at 16000. A machine with a still lower ephemeral range can set `QUORUMLOG_TEMPORARY_PORTS`.

**Test.** None: the race needs that kernel setting, and occurs in 3% of the runs.
