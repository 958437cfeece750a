# Leaderships moved back and forth while free space varied around the reserve

**Found by** a model's review of an [earlier fix](full-broker-chosen-as-leader.md), and shown in the simulator.

**Symptom.** Each time the free space rose above the reserve, failback returned the broker's leaderships, and the next dip refused their producers and moved them again.

**Cause.** Heartbeats reported the state without hysteresis.

**Fix.** The report lasts a minute longer, unless one and a half reserves are free. Producers are still accepted as soon as the reserve is free: a higher threshold for that could refuse them forever.

**Cost.** For that minute, the broker takes no leadership from another full one.

**Test.** `FullBrokerTest.keepsLeadershipOffBrokerWhoseFreeSpaceOscillatesAroundTheReserve`.
