package io.quorumlog.raft.observer;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.raft.cluster.VoterLink;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.runtime.Service;
import java.util.concurrent.TimeUnit;

/** The timing of the connections between observers and controllers, which both ends follow. */
public final class FetchProtocol {
  /** How often each end checks its timeouts. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A controller closes the connection of an observer that has been silent for this long. */
  static final long SESSION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

  /**
   * The level of the last change of a {@link FetchMessage}, above which no controller sends one. A
   * broker of an earlier release can thus read the log up to the level at which it must exit.
   */
  static final int MAX_MESSAGE_LEVEL = FeatureLevels.RAFT_EPOCH_IDS;

  public static final VoterLink.Protocol<FetchMessage> LINK =
      new VoterLink.Protocol<>(
          Service.METADATA_FETCH,
          FetchMessage.CODEC,
          /* keepaliveIntervalNanos= */ TimeUnit.MILLISECONDS.toNanos(500),
          /* timeoutNanos= */ TimeUnit.MILLISECONDS.toNanos(1500),

          /* reconnectBackoffNanos= */ TICK_NANOS / 2);

  private FetchProtocol() {}
}
