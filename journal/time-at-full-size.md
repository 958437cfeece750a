# Where the time goes at full size

## Questions

[The last full-size run](separate-machines.md#full) failed, and could not say whether its machines computed or waited. One machine cannot answer these, because it has no network, one disk, and no slow machines among many.

| Run | Question |
|---|---|
| 400 brokers on 64 machines, release 0.7.0 | What does a write wait for, and which machines are last in each phase? Does the slow-broker rule help or hurt? At which rate does the cluster break, and what breaks? |
| The same, after the changes that this suggests | The same table again. Does a rolling upgrade of all 400 finish without a failed send? |
| 1,000 brokers, if that run passes | Do a broker's cost and a failover's time stay flat? |
