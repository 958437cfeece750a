# A rack's loss and return at full size, in 0.9.0

## Questions

[The last runs](time-at-full-size.md) left their longest stalls untraced. One machine has no network, no slow machines among many, and too few cores for 133 JVMs that start at once.

| Run | Question |
|---|---|
| 48 brokers on 8 machines | Do the schedule and the traces work? |
| 400 brokers, before the changes | Which stage is the longest in a crash, a takeover, a rack's loss and its return, and what do the slowest writes of the cold first minute wait for? |
| 400 brokers, alternating 4815bf70 and the new build | What have the changes gained on the same machines? Does a rolling upgrade still stall for seconds? |
| 1,000 brokers, once | Does a rack's loss stay flat, with a complete check of the records? |
