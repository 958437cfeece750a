package io.quorumlog.runtime;

/**
 * A node-to-node protocol. All of them share a node's internal port, and each is served by its own
 * event loop.
 */
public enum Service {
  /** Votes and log replication between voters. */
  RAFT,
  /** Committed metadata entries and snapshots, from a controller to an observer. */
  METADATA_FETCH,
  /** Heartbeats from a broker to a controller. */
  HEARTBEAT,
  /** Requests from a broker to the active controller. */
  CONTROLLER,
  /** A controller's queries to a broker, including the check that its process is alive. */
  BROKER_PROBE,
  /** Live replication between two brokers. */
  REPLICATION,
  /** Backlog replication, on its own connection so that it cannot delay live traffic. */
  REPLICATION_CATCH_UP,
  /** A controller's requests for a broker's offsets, from which it computes consumer lag. */
  MONITORING,
  /** A broker's periodic reports of its traffic to a controller. */
  LOAD_REPORT,
  /** A connection that a controller passes on, between two nodes that cannot reach each other. */
  RELAY,
  /** One message from an active broker to a fenced one with which it shares no partition. */
  FENCING_NOTICE,
  /** One probe of a node by a broker, for the operator's commands. */
  NODE_HEALTH
}
