# A coordinator change failed each open KafkaJS transaction

**Found by** two model-run tests, in 8 of 8 runs with a preferred election or a clean shutdown.

**Cause.** A new coordinator cannot know which connections a transaction has used, so it closes an EndTxn or TxnOffsetCommit from any connection that is older than itself.
That assumes a retry. KafkaJS sends both on its shared connection, and repeats neither.

**Fix.** For KafkaJS, `OlderConnections` waits 300 ms, and drops the request only if the client has closed its connection. KafkaJS is recognized by version 1 of these requests without a software name.
Java 2.0 to 2.3 use that version too, but start each connection with an ApiVersions request whose correlation id is above 0, so their connections are still closed.

**Not chosen.** A retriable error would prove that the client is alive, but KafkaJS does not retry that either. An earlier request since the takeover is no proof, because it can be delayed too.

**Cost.** Such a request takes 300 ms longer. Sarama with its own client id and `Version` 2.0 to 2.6 can look like KafkaJS, and then has only this wait as protection.

**Test.** `KafkaJsTransactionTest`.
