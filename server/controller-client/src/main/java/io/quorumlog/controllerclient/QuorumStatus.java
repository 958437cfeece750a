package io.quorumlog.controllerclient;

import io.quorumlog.raft.QuorumDescription;
import java.util.List;
import java.util.UUID;

/** The voters' progress, with each broker's applied metadata offset as its heartbeats report it. */
public record QuorumStatus(QuorumDescription quorum, List<ObserverProgress> observers) {
  /** One broker's copy of the log. Times are wall clock milliseconds, or -1. */
  public record ObserverProgress(
      int brokerId,
      UUID directoryId,
      long endOffset,
      long lastContactMillis,
      long lastCaughtUpMillis) {}
}
