# A broker missed that restored controllers had lost its metadata

**Found by** a model's review of the metadata recovery, and confirmed in the simulator.

**Symptom.** The controller and three brokers returned to a backup while a fourth broker was down. That broker later continued its own metadata log with the controller's entries, so its image
was a mixture of two histories. With a shorter log on the controller it waited without an error. `recover-metadata` did not report the divergence.

**Cause.** Logs are compared by epoch and offset. An election after a restore chooses the same epoch as the lost election did.

**Fix.** From level 7 the first entry of an epoch holds 63 random bits. Snapshots keep those of the last 1,024 epochs, and each append, fetch response and status states that of its position.
A node whose id for that epoch differs halts before it stores anything. A broker avoids a minority of such controllers. A recovered image gives an epoch with two ids none, so that both histories can fetch it.

| Alternative, not built | Why not |
|---|---|
| Skip epochs by the clock, as for leader epochs | Depends on clocks, and one wrong clock disables it for as long as it was ahead |
| Skip a random number of epochs at each start | 31 bits allow either few starts or likely collisions |
| An id in the metadata records | The state machine sees a snapshot only after it has replaced the log that is the evidence |

An epoch that began below level 7 has no id.

**Test.** `RepeatedRaftEpochTest`.
