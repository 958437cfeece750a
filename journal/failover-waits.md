# The waits of a crash and a return

Times are in milliseconds.

## A receive window just below one segment

**Problem.** On `standard`, 7 of 12 returns of a broker stalled default Java producers for 1,702 to 1,953. Alternating with them, 0 of 12 did with `receive.buffer.bytes=1048576` (90 to 264). The kernel counted no drop and no window probe.

**Cause.** In such a return (1,801), four samples of `ss -ti` showed the broker's socket with the persist timer, `mss:31357` and `snd_wnd:31350`. With a loopback's MTU, the segment size is half of the largest window so far. Linux sends no partial segment until
the persist timer fires after about 210, and that segment is data, so it counts as no probe. The receiver rounds its window to the size of the segments that it gets, so the state lasts: eight timeouts for a Metadata response of 250 kB.
[The earlier note](client-backoffs.md#what-remains-at-a-return) had dismissed this cause after looking at a different, slow client.

**Fix.** Client listeners set `TCP_MAXSEG` to 16,000, which changes nothing up to jumbo frames.

| | Without | With |
|---|---|---|
| Returns above 1,000, of nine each, alternating on 32 quiet cores | 1 | 0 |
| Connections with a wait for the timer, of 1,000 in a socket test with random response sizes | 3 | 0 |
| Reads in that test | 141,632 | 144,340 |

Both counts are small, so the fix rests on the observed state, which needs a segment of about half the buffer. Three simpler socket tests did not reach that state.
