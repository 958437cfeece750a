package io.quorumlog.protocol;

import org.apache.kafka.common.protocol.ApiKeys;

/** The library of a connection's client, and every way in which the broker adapts to it. */
public enum ClientBehavior {
  JAVA,
  LIBRDKAFKA,
  /** KafkaJS 2, or a client whose Produce requests cannot be distinguished from its. */
  KAFKAJS,
  /** Any other client without a software name. */
  UNNAMED,
  OTHER;

  private static final int KAFKAJS_PRODUCE_VERSION = 7;
  private static final int KAFKAJS_TRANSACTION_VERSION = 1;
  private static final String JAVA_SOFTWARE_NAME = "apache-kafka-java";
  private static final String LIBRDKAFKA_DEFAULT_CLIENT_ID = "rdkafka";
  private static final String SARAMA_DEFAULT_CLIENT_ID = "sarama";

  /**
   * Identifies a client by its ApiVersions request. A binding of librdkafka may replace {@code
   * name}, and then usually names the library in {@code version}, or keeps its default {@code
   * clientId}.
   */
  public static ClientBehavior identifySoftware(String name, String version, String clientId) {
    if (name.contains("rdkafka")
        || (!name.isEmpty()
            && !name.equals(JAVA_SOFTWARE_NAME)
            && clientId.equals(LIBRDKAFKA_DEFAULT_CLIENT_ID))
        || name.startsWith("confluent-kafka-")
        || version.contains("rdkafka")
        || name.startsWith("ClickHouse")) {
      return LIBRDKAFKA;
    }
    return switch (name) {
      case JAVA_SOFTWARE_NAME -> JAVA;
      case "" -> UNNAMED;
      default -> OTHER;
    };
  }

  /**
   * Identifies a client without a software name by the header of a Produce, EndTxn or
   * TxnOffsetCommit request.
   */
  ClientBehavior identifyProducer(RequestHeader header) {
    if (this != UNNAMED && this != KAFKAJS) {
      return this;
    }
    int kafkaJsVersion =
        header.apiKey() == ApiKeys.PRODUCE ? KAFKAJS_PRODUCE_VERSION : KAFKAJS_TRANSACTION_VERSION;
    return header.version() == kafkaJsVersion
            && !header.clientId().startsWith(SARAMA_DEFAULT_CLIENT_ID)
        ? KAFKAJS
        : UNNAMED;
  }

  /**
   * Returns the epoch of a new idempotent producer. Only InitProducerId distinguishes every Sarama
   * from KafkaJS: Sarama leaves {@code transactionTimeoutMillis} at 0. The epoch carries that to
   * each leader, because KafkaJS never raises its own.
   */
  public short selectFirstProducerEpoch(int transactionTimeoutMillis) {
    return (short) (this == UNNAMED && transactionTimeoutMillis == 0 ? 1 : 0);
  }

  /** Whether the sequence numbers of a failed request go to the producer's next batches. */
  public boolean reusesSequences(short producerEpoch, boolean isTransactional) {
    return this == KAFKAJS && (producerEpoch == 0 || isTransactional);
  }

  /**
   * Whether a producer is known never to give two batches of one epoch the same sequence number.
   * Only then do sequence numbers alone prove that a batch is stored. Java gives those of an
   * aborted batch to the next transaction if that {@code sharesEpoch}.
   */
  public boolean hasUniqueSequences(boolean sharesEpoch) {
    return this == JAVA && !sharesEpoch;
  }

  /** Whether the producer repeats all batches of a request if one is refused. */
  public boolean repeatsWholeRequest() {
    return this == KAFKAJS;
  }

  /** Whether a batch is known to keep its sequence numbers after a retriable error. */
  public boolean retriesBatchUnchanged() {
    return this == JAVA;
  }

  /** Whether a final error renumbers pending batches without waiting for their results. */
  public boolean renumbersBatchesInFlight() {
    return this == JAVA;
  }

  /** Whether each leader hint makes the producer rebuild the metadata of all its partitions. */
  public boolean rebuildsMetadataPerHint() {
    return this == JAVA;
  }

  /**
   * Whether a client that loses two connections at once counts the second loss as a failed metadata
   * refresh, and backs off before it asks for the new leaders.
   */
  boolean backsOffAfterSecondDisconnection() {
    return this == JAVA;
  }

  /** Whether OffsetFetch is repeated after a coordinator error. */
  public boolean retriesOffsetFetch() {
    return this != LIBRDKAFKA;
  }

  /** Whether a member's OffsetFetch requests have its id. Those of librdkafka do not. */
  public boolean namesMemberInOffsetFetch() {
    return this == JAVA;
  }

  /**
   * Whether a non-member's OffsetCommit that may have overtaken its own loses its connection. The
   * admin client of librdkafka repeats none, and shares its default client id with consumers.
   */
  public boolean allowsClosingSuspectCommit() {
    return this != LIBRDKAFKA;
  }

  /** Whether the client may be kafka-go, which takes any idle connection for each request. */
  public boolean mayPoolConnections() {
    return this == UNNAMED;
  }

  /** Whether EndTxn and TxnOffsetCommit are repeated after their connection has closed. */
  public boolean retriesTransactionRequests() {
    return this != KAFKAJS;
  }

  /** Whether the producer may be Flink's, which cannot write a pre-committed transaction again. */
  public boolean mayPrecommitTransactions() {
    return this == JAVA || this == UNNAMED;
  }

  /** Whether InitProducerId is known to be repeated on a new connection. */
  public boolean retriesInitProducerId() {
    return this == JAVA || this == LIBRDKAFKA;
  }

  /**
   * Whether a consumer is known to keep reading its other partitions, and a backlog, while Fetch
   * refuses a partition and Metadata names no leader for it.
   */
  public boolean toleratesWithheldLeader() {
    return this == JAVA;
  }

  /** Whether a client is known to ask another broker after its connection has closed. */
  public boolean rotatesBrokers() {
    return this == JAVA || this == LIBRDKAFKA;
  }

  /**
   * Whether a consumer is known to find a leader that a redirect names, and to leave it when it
   * fails.
   */
  public boolean followsRedirectToLeader() {
    return this == JAVA || this == LIBRDKAFKA;
  }

  /** Whether a retriable error or a disconnection is known to cause only a refresh and a retry. */
  boolean toleratesForcedRefresh() {
    return this == JAVA || this == LIBRDKAFKA;
  }

  /**
   * Whether a producer that has added a group to its transaction waits, without a timeout, for that
   * group's former coordinator once Metadata omits it. Any disconnection ends the wait.
   */
  boolean waitsForUnlistedGroupCoordinator() {
    return this == LIBRDKAFKA;
  }

  /** Whether a producer keeps waiting for responses from a broker that its metadata omits. */
  boolean waitsForUnlistedBroker() {
    return this == JAVA;
  }

  /** Whether FETCH_SESSION_TOPIC_ID_ERROR makes a consumer refresh its metadata. */
  boolean refreshesOnFetchSessionError() {
    return this == JAVA;
  }

  /** Whether a producer retries at once if a leader hint raises the leader epoch. */
  public boolean skipsBackoffInNewEpoch() {
    return this == JAVA;
  }
}
