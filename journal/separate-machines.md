# Failover and latency on separate machines

## Questions

One machine leaves these open, because its clients and nodes share cores, its network has no latency, and its disk serves every sync.

| Layout | Question |
|---|---|
| Dedicated: 8 brokers on 8 machines | Release 0.6.0 stalls longer than fe1d4cc6 on one machine. Is that the shared cores, or does a broker's crash take longer with one broker per machine too? Which stage is the longest? |
| Eighth: 48 brokers on the same machines | Does the tick that follows CPU pressure lower the p99 there? Does the schedule for the full size pass? |
| Full: 400 brokers on 64 machines | Do failover and latency hold at 2 million records/s, with a third of the brokers in a rack and default client timeouts? Does a rolling upgrade finish in 15 minutes without a failed send? |
