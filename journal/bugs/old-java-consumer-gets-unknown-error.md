# Java consumers before 3.1 were not freed from a dead machine

**Found by** a model-run test of clients. Java 2.8.2 and 3.0.2 logged "Unexpected error code: 106", and waited 30 s.

**Cause.** The broker sent `FETCH_SESSION_TOPIC_ID_ERROR` from Fetch 7 on, to cause a metadata refresh. That code came with Fetch 13.

**Fix.** Below Fetch 13, `ClientRelease` closes the connection instead, as it does for librdkafka.

**Cost.** One reconnection. Java before 2.4 names no software, so it is left alone and still waits.

**Test.** `ClientReleaseTest.releasesJavaConsumerInAWayThatItKnows`.
