package io.quorumlog.runtime;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.EnumCodes;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;

/**
 * A node-to-node protocol. All of them share a node's internal port, and each is served by its own
 * event loop.
 */
public enum Service {
  /** Votes and log replication between voters. */
  @WireTag(0)
  RAFT,
  /** Committed metadata entries and snapshots, from a controller to an observer. */
  @WireTag(1)
  METADATA_FETCH,
  /** Heartbeats from a broker to a controller. */
  @WireTag(2)
  HEARTBEAT,
  /** Requests from a broker to the active controller. */
  @WireTag(3)
  CONTROLLER,
  /** A controller's queries to a broker, including the check that its process is alive. */
  @WireTag(4)
  BROKER_PROBE,
  /** Live replication between two brokers. */
  @WireTag(5)
  REPLICATION,
  /** Backlog replication, on its own connection so that it cannot delay live traffic. */
  @WireTag(6)
  REPLICATION_CATCH_UP,
  /** A controller's requests for a broker's offsets, from which it computes consumer lag. */
  @WireTag(7)
  MONITORING,
  /** A broker's periodic reports of its traffic to a controller. */
  @WireTag(8)
  LOAD_REPORT,
  /** A connection that a controller passes on, between two nodes that cannot reach each other. */
  @WireTag(9)
  RELAY,
  /** One message from an active broker to a fenced one with which it shares no partition. */
  @WireTag(10)
  FENCING_NOTICE,
  /** One probe of a node by a broker, for the operator's commands. */
  @WireTag(11)
  NODE_HEALTH,
  /** The markers and verifications of transactions, between any two brokers. */
  @WireTag(15)
  TRANSACTIONS,
  /**
   * An idle connection from a broker to a controller. The broker's watchdog resets it when the loop
   * that has opened it is late while a thread of the process is runnable.
   */
  @WireTag(16)
  @Since(FeatureLevels.PAUSE_REPORTS)
  PAUSE_REPORT;

  /** Returns the number that selects this service in a handshake. */
  public int getCode() {
    return EnumCodes.getCode(this);
  }
}
