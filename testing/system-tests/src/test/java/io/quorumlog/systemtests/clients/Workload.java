package io.quorumlog.systemtests.clients;

/** An application that processes a stream of numbered records while brokers fail. */
interface Workload extends AutoCloseable {
  /** Sends the next record. One thread calls it until shortly before {@link #verifyResults}. */
  void sendRecord() throws Exception;

  /** Waits until records that are sent after this call have been processed. */
  void waitForProgress() throws Exception;

  /** Finishes the application, and checks every record. */
  void verifyResults() throws Exception;

  @Override
  void close();
}
