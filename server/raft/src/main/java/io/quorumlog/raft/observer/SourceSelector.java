package io.quorumlog.raft.observer;

import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the controller from which an observer fetches. Observers prefer different controllers,
 * leave one that disconnects or withholds committed entries, and return to it later.
 */
public final class SourceSelector {
  static final int NO_SOURCE = -1;
  private static final long RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_BACKOFF_EXPONENT = 8;

  private final EventLoop loop;
  private final long lagTimeoutNanos;

  /** All voters, the preferred one first. */
  private final List<Integer> voterIds = new ArrayList<>();

  private final int observerId;

  private final IntPredicate isUsable;
  private final LongSupplier endOffset;
  private final Runnable onSourceChange;

  private int sourceId = NO_SOURCE;
  private long returnNanos;
  private @Nullable Timer lagTimer;

  /** Doubles the timeout per switch without progress, so that a slow transfer can finish. */
  private int backoffExponent;

  private int hintVoterId;
  private long hintCommitOffset;

  public SourceSelector(
      EventLoop loop,
      Settings settings,
      int observerId,
      IntPredicate isUsable,
      LongSupplier endOffset,
      Runnable onSourceChange) {
    this.loop = loop;
    this.isUsable = isUsable;
    this.endOffset = endOffset;
    this.onSourceChange = onSourceChange;
    lagTimeoutNanos = settings.get(RaftSettings.SOURCE_LAG_TIMEOUT).toNanos();
    this.observerId = observerId;
  }

  public void setVoterIds(Collection<Integer> newVoterIds) {
    voterIds.clear();
    voterIds.addAll(newVoterIds);
    Collections.rotate(voterIds, -observerId);
  }

  public int getSourceId() {
    return sourceId;
  }

  /** Replaces a source that is missing or no longer usable. */
  public void selectUsableSource() {
    if (sourceId == NO_SOURCE || !isUsable.test(sourceId)) {
      List<Integer> usableIds = voterIds.stream().filter(isUsable::test).toList();
      if (usableIds.isEmpty()) {
        setSource(NO_SOURCE);
      } else {
        setSource(
            usableIds.contains(voterIds.getFirst())
                ? voterIds.getFirst()
                : usableIds.get(loop.getRandom().nextInt(usableIds.size())));
      }
    }
  }

  public void handleCommitHint(int voterId, long commitOffset) {
    if (voterId == sourceId || !isUsable.test(voterId)) {
      return;
    }
    if (commitOffset > endOffset.getAsLong()) {
      if (commitOffset >= hintCommitOffset || lagTimer == null || !isUsable.test(hintVoterId)) {
        hintVoterId = voterId;
        hintCommitOffset = commitOffset;
      }
      startLagTimer();
    } else if (voterId == voterIds.getFirst()
        && commitOffset == endOffset.getAsLong()
        && loop.getNanos() >= returnNanos) {
      setSource(voterId);
    }
  }

  /** Restarts the lag timeout, since data has arrived. */
  public void handleProgress(boolean hasLogGrown) {
    if (hasLogGrown) {
      backoffExponent = 0;
    }
    if (lagTimer != null) {
      lagTimer.cancel();
      lagTimer = null;
      startLagTimer();
    }
  }

  private void startLagTimer() {
    if (lagTimer == null && hintCommitOffset > endOffset.getAsLong()) {
      lagTimer = loop.schedule(lagTimeoutNanos << backoffExponent, this::handleLagTimeout);
    }
  }

  private void handleLagTimeout() {
    lagTimer = null;
    if (hintVoterId != sourceId && isUsable.test(hintVoterId)) {
      backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
      setSource(hintVoterId);
    }
  }

  private void setSource(int voterId) {
    if (voterId != sourceId) {
      sourceId = voterId;
      returnNanos = loop.getNanos() + RETURN_DELAY_NANOS;
      onSourceChange.run();
    }
  }
}
