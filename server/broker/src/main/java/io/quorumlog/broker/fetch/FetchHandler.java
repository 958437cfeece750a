package io.quorumlog.broker.fetch;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.DiskReadBudget;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.SliceScheduler;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * Handles Fetch: finds or creates the request's session (KIP-227) and starts its wait. Only
 * consumers fetch; replication has its own protocol.
 */
public final class FetchHandler {
  private static final int INITIAL_SESSION_EPOCH = 0;
  private static final int FINAL_SESSION_EPOCH = -1;

  /** Bounds how long the request of a disconnected client is held. */
  private static final int MAX_WAIT_MILLIS = 60_000;

  private final FetchSessions sessions;
  private final ResponseWorker worker;
  private final PendingFetch.Shared shared;
  private final int maxResponseBytes;

  public FetchHandler(BrokerServices services) {
    EventLoop loop = services.loop();
    sessions = new FetchSessions(services);
    worker = new ResponseWorker(loop, "fetch-session");
    maxResponseBytes = services.settings().get(RequestSettings.MAX_FETCH_BYTES);
    shared =
        new PendingFetch.Shared(
            new ServedPartitions(),
            new RackRouting(services),
            loop,
            new SliceScheduler(loop),
            new LeaderLookup(services),
            new Deadlines(loop),
            new DiskReadBudget(
                loop,
                services
                    .runtime()
                    .getMemoryBudget()
                    .limitBytes(
                        MemoryBudget.Pool.FETCH_READS,
                        services.settings().get(RequestSettings.MAX_DISK_READ_BYTES))),
            new FetchScheduler(
                loop,
                services.replicas(),
                services.settings().get(RequestSettings.MAX_FETCH_INTERVAL).toNanos()),
            services.loadMeter(),
            services.tier());
  }

  public ApiBinding<FetchRequestData> getApiBinding() {
    return ApiBinding.of(FetchRequestData.class, 4, 17, this::handleFetch);
  }

  private void handleFetch(FetchRequestData request, RequestContext context) {
    boolean usesTopicIds = context.getApiVersion() >= FetchResponseEncoder.FIRST_TOPIC_ID_VERSION;
    String principal = context.getSession().getPrincipal();
    FetchSession session = sessions.findSession(request.sessionId(), principal);
    if (request.sessionEpoch() == INITIAL_SESSION_EPOCH
        || request.sessionEpoch() == FINAL_SESSION_EPOCH) {
      if (session != null) {
        sessions.removeSession(session);
      }
      startFullFetch(request, context, new FetchSession(principal, usesTopicIds));
    } else if (session == null) {
      refuseFetch(context, Errors.FETCH_SESSION_ID_NOT_FOUND);
    } else if (request.sessionEpoch() != session.nextEpoch) {
      refuseFetch(context, Errors.INVALID_FETCH_SESSION_EPOCH);
    } else if (usesTopicIds != session.usesTopicIds) {
      refuseFetch(context, Errors.FETCH_SESSION_TOPIC_ID_ERROR);
    } else if (sessions.updateSession(session, request)) {
      startFetch(session, request, context);
    } else {
      refuseFetch(context, Errors.FETCH_SESSION_ID_NOT_FOUND);
    }
  }

  /** Nothing else refers to the new {@code session} yet, so the worker can fill a large one. */
  private void startFullFetch(
      FetchRequestData request, RequestContext context, FetchSession session) {
    long partitionCount = 0;
    for (FetchTopic topic : request.topics()) {
      partitionCount += topic.partitions().size();
    }
    worker.runSizedTask(
        context,
        partitionCount,
        () -> {
          session.applyRequest(request);
          return session;
        },
        _ -> {
          if (request.sessionEpoch() == INITIAL_SESSION_EPOCH) {
            sessions.cacheSession(session);
          }
          startFetch(session, request, context);
        });
  }

  private void startFetch(FetchSession session, FetchRequestData request, RequestContext context) {
    boolean isCached = session.id != FetchSession.NO_SESSION_ID;
    if (isCached) {
      // The session's next request completes this one before it takes effect.
      context.allowPipelining();
    }
    int waitLimitMillis = MAX_WAIT_MILLIS;
    if (context.isLarge()) {
      context.releaseBody(isCached ? 0 : session.estimateHeapBytes());
      waitLimitMillis = RequestContext.MAX_LARGE_REQUEST_WAIT_MILLIS;
    }
    int maxBytes =
        Math.clamp(
            request.maxBytes(),
            1,
            Math.min(
                maxResponseBytes, context.getSession().getMaxFetchBytes(context.getClientId())));
    new PendingFetch(
            shared,
            session,
            context,
            Math.min(request.minBytes(), maxBytes),
            maxBytes,
            request.maxBytes())
        .start(Math.min(request.maxWaitMs(), waitLimitMillis));
  }

  private static void refuseFetch(RequestContext context, Errors error) {
    context.countError(error);
    context.sendEncodedResponse(
        output ->
            FetchResponseEncoder.encodeResponse(
                CompositeOutput.createCopying(output),
                context,
                0,
                error,
                FetchSession.NO_SESSION_ID,
                List.of()));
  }
}
