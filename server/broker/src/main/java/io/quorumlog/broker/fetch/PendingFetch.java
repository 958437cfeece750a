package io.quorumlog.broker.fetch;

import io.quorumlog.broker.load.LoadMeter;
import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.DiskReadBudget;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.tier.RequestWaiter;
import io.quorumlog.tier.StorageTier;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A Fetch request, from its arrival until it has enough to report or its wait ends. */
final class PendingFetch extends Deadlines.Entry {
  /** The objects that all fetches of a broker share. */
  record Shared(
      ServedPartitions servedPartitions,
      RackRouting routing,
      EventLoop loop,
      SliceScheduler slices,
      LeaderLookup leaders,
      Deadlines deadlines,
      DiskReadBudget diskReadBudget,
      FetchScheduler scheduler,
      LoadMeter loadMeter,
      StorageTier tier) {}

  /** A pass over more ready partitions runs in slices. */
  private static final int MAX_INLINE_PARTITION_COUNT = 3 * SliceScheduler.UNITS_PER_SLICE;

  private final Shared shared;
  private final FetchSession session;
  private final RequestContext context;
  private final int minBytes;
  private final int maxBytes;
  private final int requestedMaxBytes;
  private @Nullable FetchLookups lookups;
  private @Nullable RequestWaiter storeWaiter;
  private boolean wakeUpScheduled;
  private boolean waitsForTick;
  private boolean slicedPassRunning;
  private boolean wokenDuringPass;
  private boolean isReordered;

  private boolean waitEnded;
  private boolean finished;

  PendingFetch(
      Shared shared,
      FetchSession session,
      RequestContext context,
      int minBytes,
      int maxBytes,
      int requestedMaxBytes) {
    this.requestedMaxBytes = requestedMaxBytes;
    this.shared = shared;
    this.session = session;
    this.context = context;
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
  }

  void start(int maxWaitMillis) {
    session.pendingFetch = this;
    // A consumer that is validating a position leaves that partition out of this request, and adds
    // it only to the next one.
    if (maxWaitMillis <= 0 || session.getPartitionCount() == 0 || context.followsEpochQuery()) {
      handleTimeout();
      return;
    }
    tryFinish(shared.scheduler().isAnsweredInTick(session));
    if (!finished) {
      shared.deadlines().startTimeout(this, maxWaitMillis);
      // The client chooses the wait, which could otherwise outlast its connection by weeks.
      context.setDisconnectListener(this::endWait);
      context.setLeaderQueryListener(this::endWait);
    }
  }

  private void endWait() {
    waitEnded = true;
    wakeUp();
  }

  /** Examines the session with the next tick, so that all partitions that grow share a response. */
  void wakeUpWithTick() {
    if (!waitsForTick) {
      waitsForTick = true;
      shared.scheduler().enqueueFetch(this);
    }
  }

  void handleTick() {
    waitsForTick = false;
    tryFinish(false);
  }

  /** Examines the session after the current input is handled. */
  void wakeUp() {
    if (!wakeUpScheduled) {
      wakeUpScheduled = true;
      shared
          .loop()
          .execute(
              () -> {
                wakeUpScheduled = false;
                tryFinish(false);
              });
    }
  }

  /** Answers with what is available, without waiting for disk reads or confirmations. */
  void finishNow() {
    runContained(() -> sendResponse(runPass()));
  }

  /**
   * Returns the request's lookups, which are created on first use because the usual request needs
   * none.
   */
  FetchLookups getLookups() {
    if (lookups == null) {
      lookups =
          new FetchLookups(shared.loop(), shared.leaders(), shared.diskReadBudget(), this::wakeUp);
    }
    return lookups;
  }

  /** A partition with unread remote records stays in the ready queue, so a wake-up suffices. */
  RequestWaiter getStoreWaiter() {
    if (storeWaiter == null) {
      storeWaiter = new RequestWaiter(this::wakeUp);
    }
    return storeWaiter;
  }

  /** Returns whether the request may read records. One that has started disk reads never waits. */
  boolean admitRecords() {
    return hasStartedBacklogReads() || context.admitRecords(session::hasPosition, this::wakeUp);
  }

  boolean hasStartedBacklogReads() {
    return lookups != null && lookups.hasStartedBacklogReads();
  }

  @Override
  protected void handleTimeout() {
    waitEnded = true;
    tryFinish(false);
  }

  /**
   * @param onlyIfUrgent whether a response that merely has the newest records waits for the tick
   */
  private void tryFinish(boolean onlyIfUrgent) {
    runContained(() -> examineSession(onlyIfUrgent));
  }

  /** A failed request must release what it holds, since other clients wait for the disk budget. */
  private boolean runContained(Runnable step) {
    if (context.runContained(step)) {
      return true;
    }
    finished = true;
    cancelTimeout();
    releaseResources();
    session.pendingFetch = null;
    if (session.id == FetchSession.NO_SESSION_ID) {
      session.close();
    }
    session.hasFailed = true;
    return false;
  }

  private void examineSession(boolean onlyIfUrgent) {
    if (finished || hasRunningLookups()) {
      return;
    }
    if (slicedPassRunning) {
      wokenDuringPass = true;
    } else if (session.readyPartitions.size() > MAX_INLINE_PARTITION_COUNT) {
      startSlicedPass();
    } else {
      completePass(runPass(), onlyIfUrgent);
    }
  }

  private void startSlicedPass() {
    slicedPassRunning = true;
    wokenDuringPass = false;
    FetchPass pass = createPass();
    int initialLookupCount = getLookups().getCompletedTaskCount();
    shared
        .slices()
        .runSlicesUntilFailure(
            this::runContained,
            () -> {
              if (finished) {
                return true;
              }
              if (!pass.examineSlice()) {
                return false;
              }
              slicedPassRunning = false;
              // An error from before a lookup's completion is provisional, and must not be sent.
              boolean outdated = getLookups().getCompletedTaskCount() != initialLookupCount;
              if (!outdated) {
                pass.readPostponedPartitions(getAllowedBytes());
                completePass(pass, false);
              }
              if (outdated || wokenDuringPass) {
                wakeUp();
              }
              return true;
            });
  }

  private void completePass(FetchPass pass, boolean onlyIfUrgent) {
    if (session.id == FetchSession.NO_SESSION_ID
        && !isReordered
        && pass.isLimitedByBroker(requestedMaxBytes)) {
      isReordered = true;
      shared.servedPartitions().sortReadyPartitions(session, context, shared.loop().getRandom());
      examineSession(onlyIfUrgent);
      return;
    }
    pass.startBacklogReads();
    if (hasStartedBacklogReads()) {
      // A client that pipelines requests and reads no response must not fill the disk queue.
      context.suspendReading();
    }
    if (!hasRunningLookups() && (waitEnded || pass.isSufficient(minBytes))) {
      if (!onlyIfUrgent || pass.isUrgent()) {
        sendResponse(pass);
        return;
      }
      wakeUpWithTick();
    }
    // Partitions that stay in the queue subscribe only now, so a request that is answered at once
    // registers no listener.
    session.readyPartitions.forEach(SessionPartition::subscribe);
  }

  private void releaseResources() {
    if (lookups != null) {
      lookups.close();
    }
    if (storeWaiter != null) {
      storeWaiter.cancel();
    }
  }

  private boolean hasRunningLookups() {
    return lookups != null && lookups.hasRunningTasks();
  }

  private FetchPass runPass() {
    FetchPass pass = createPass();
    pass.readPartitions();
    return pass;
  }

  private FetchPass createPass() {
    return new FetchPass(this, session, shared, context, getAllowedBytes());
  }

  private int getAllowedBytes() {
    return Math.min(maxBytes, context.getResponseAllowanceBytes());
  }

  private void sendResponse(FetchPass pass) {
    finished = true;
    cancelTimeout();
    session.pendingFetch = null;
    shared.scheduler().recordResponse(session, context, pass);
    if (isReordered) {
      shared.servedPartitions().recordResponse(context, pass.results);
    }
    shared.routing().recordResponse(context, session.clientRack, pass.results);
    pass.results.forEach(result -> result.recordTraffic(context, shared.loadMeter()));
    int throttleMillis =
        context.getSession().chargeFetchedBytes(context.getClientId(), pass.getRecordBytes());
    context.throttleConnection(throttleMillis);
    Consumer<CompositeOutput> encoder =
        output ->
            FetchResponseEncoder.encodeResponse(
                output,
                context,
                throttleMillis,
                Errors.NONE,
                session.id,
                pass.listResultsByTopic());
    context.recordFetchResponse(pass.getRecordBytes(), pass::findLargestResultPosition);
    if (pass.hasLargeBacklog()) {
      context.sendCompositeResponse(encoder);
    } else {
      context.sendEncodedResponse(output -> encoder.accept(CompositeOutput.createCopying(output)));
    }
    releaseResources();
    if (session.id == FetchSession.NO_SESSION_ID) {
      session.close();
    } else {
      pass.commitResults();
    }
  }
}
