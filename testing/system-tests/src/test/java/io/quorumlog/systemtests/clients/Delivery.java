package io.quorumlog.systemtests.clients;

/** A record at its position, as a producer, a consumer or the log reports it. */
record Delivery(int partitionIndex, long offset, String value) {}
