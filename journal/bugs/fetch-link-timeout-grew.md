# After repeated cuts, a takeover with intact links took over 2 s

**Found by** a model-run test of the control plane.

**Symptom.** The surviving controllers got no vote from any witness for 2 to 3 s.

**Cause.** The timeout of a broker's metadata connection doubled at each expiry, so that a large frame could cross a slow network. A later cut then
did not replace the connection, which stayed in TCP's retransmission backoff.

**Fix.** The timeout is constant, and each part of a frame restarts it.

**Cost.** None.

**Test.** `WitnessTest.replacesWitnessConnectionsInEachOfRepeatedCuts` and `VoterLinkTest.keepsConnectionWhileLargeFrameArrives`.
