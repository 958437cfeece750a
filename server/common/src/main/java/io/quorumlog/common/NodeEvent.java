package io.quorumlog.common;

import java.util.Locale;
import org.slf4j.Marker;
import org.slf4j.MarkerFactory;

/**
 * The stages of a failover and of a node's return. The log line of each ends with {@code
 * event=NAME}, which tools may rely on, unlike its wording. docs/development/failover-events.md
 * lists them.
 */
public enum NodeEvent {
  LINK_LOST,
  HANDOVER_REQUESTED,
  FENCING_DECIDED,
  BROKER_CHANGE_APPENDED,
  BROKER_CHANGE_COMMITTED,
  FENCING_APPLIED,
  BROKER_CHANGE_SPREAD,
  LEADERS_CHANGED,
  ELR_RELEASED,
  LEADERS_WRITABLE,
  HANDOVER_PROPOSED,
  CONTROLLER_ACTIVATED,
  NODE_STARTED,
  WAL_REPLAYED,
  SNAPSHOT_RECEIVED,
  OWN_FENCING_APPLIED,
  UNFENCING_DECIDED,
  CLIENT_PORTS_OPENED,
  ISR_EXPANSION_PROPOSED,
  PARTITIONS_CHANGED,
  FAILBACK_APPENDED;

  private final String markerName = name().toLowerCase(Locale.ROOT);

  /** Returns the first argument of the event's log call. */
  public Marker getMarker() {
    return MarkerFactory.getMarker(markerName);
  }
}
