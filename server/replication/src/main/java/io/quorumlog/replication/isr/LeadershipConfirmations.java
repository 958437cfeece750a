package io.quorumlog.replication.isr;

import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.Peer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Confirms that a replica still led at some time after a request.
 *
 * <p>A follower reports a later epoch before it acknowledges anything else, so one acknowledged
 * frame per peer, sent after the request, confirms all partitions. Every possible successor must
 * acknowledge one. If one cannot, a metadata barrier at the controller gives the same proof.
 *
 * <p>Requests are numbered, and a frame or a barrier covers all numbers up to the latest at its
 * start. An acknowledgement visits only the requests that it covers.
 */
public final class LeadershipConfirmations {
  private static final int MAX_REQUEST_COUNT = 65_536;

  private record Request(
      PartitionLeader leader, Consumer<Boolean> callback, long number, long startNanos) {}

  private final ReplicationEnvironment environment;

  /** The incomplete requests, in the order of their numbers. No queue is empty. */
  private final Map<PartitionLeader, ArrayDeque<Request>> requestsByLeader = new LinkedHashMap<>();

  /** The requests that each peer has yet to cover, in order. Some may be complete. */
  private final Map<Peer, ArrayDeque<Request>> requestsByPeer = new HashMap<>();

  private int requestCount;
  private long lastRequestNumber;
  private long startedBarrierNumber;
  private long passedBarrierNumber;
  private boolean barrierScheduled;

  public LeadershipConfirmations(ReplicationEnvironment environment) {
    this.environment = environment;
  }

  public void addRequest(PartitionLeader leader, Consumer<Boolean> callback) {
    if (requestCount >= MAX_REQUEST_COUNT) {
      callback.accept(false);
      return;
    }
    Request request =
        new Request(leader, callback, ++lastRequestNumber, environment.clock().getNanos());
    if (isConfirmed(request)) {
      callback.accept(true);
      return;
    }
    requestCount++;
    requestsByLeader.computeIfAbsent(leader, _ -> new ArrayDeque<>(1)).add(request);
    for (Follower follower : leader.getFollowers()) {
      requestsByPeer.computeIfAbsent(follower.getPeer(), _ -> new ArrayDeque<>()).add(request);
      follower.handleDemand();
      follower.getPeer().requestConfirmation(request.number);
      if (follower.isElectable()
          && (follower.getPeer().getLink() == null || follower.isLagging())) {
        scheduleBarrier();
      }
    }
  }

  /** Called after a frame of {@code peer}, which may have acknowledged requests. */
  public void handleFrame(Peer peer) {
    ArrayDeque<Request> requests = requestCount == 0 ? null : requestsByPeer.get(peer);
    while (requests != null
        && !requests.isEmpty()
        && requests.element().number <= peer.getConfirmedRequestNumber()) {
      completeRequests(requests.remove().leader);
    }
  }

  /** Completes the requests of {@code leader} that are confirmed, refused or timed out. */
  public void completeRequests(PartitionLeader leader) {
    ArrayDeque<Request> requests = requestCount == 0 ? null : requestsByLeader.get(leader);
    while (requests != null && !requests.isEmpty()) {
      Request request = requests.element();
      boolean confirmed = isConfirmed(request);
      if (!confirmed
          && leader.isServing()
          && !environment
              .clock()
              .hasElapsed(request.startNanos, environment.config().getSetupTimeoutNanos())) {
        return;
      }
      requests.remove();
      requestCount--;
      if (requests.isEmpty()) {
        requestsByLeader.remove(leader);
      }
      request.callback.accept(confirmed);
    }
  }

  /** Fails overdue requests, and starts a barrier for those whose followers are slow. */
  public void checkTimeouts() {
    completeAllRequests();
    for (ArrayDeque<Request> requests : requestsByLeader.values()) {
      for (Request request : requests) {
        if (request.number > startedBarrierNumber
            && environment
                .clock()
                .hasElapsed(request.startNanos, environment.config().getKeepAliveIntervalNanos())) {
          scheduleBarrier();
        }
      }
    }
    requestsByPeer.values().forEach(requests -> requests.removeIf(this::isComplete));
    requestsByPeer.values().removeIf(ArrayDeque::isEmpty);
  }

  private void completeAllRequests() {
    List.copyOf(requestsByLeader.keySet()).forEach(this::completeRequests);
  }

  private boolean isComplete(Request request) {
    ArrayDeque<Request> requests = requestsByLeader.get(request.leader);
    return requests == null || request.number < requests.element().number;
  }

  private boolean isConfirmed(Request request) {
    // Below the min ISR the high watermark cannot catch up, so the request does not wait for it.
    if (!request.leader.isHighWatermarkCurrent()
        && !(request.leader.isServing() && request.leader.getIsr().isBelowMinimum())) {
      return false;
    }
    for (Follower follower : request.leader.getFollowers()) {
      if (follower.isElectable()
          && !(follower.isFollowing()
              && follower.getPeer().getConfirmedRequestNumber() >= request.number)) {
        return passedBarrierNumber >= request.number;
      }
    }
    return true;
  }

  /** Starts one barrier for all requests up to the end of the current task. */
  private void scheduleBarrier() {
    if (!barrierScheduled) {
      barrierScheduled = true;
      environment.loop().execute(this::startBarrier);
    }
  }

  private void startBarrier() {
    barrierScheduled = false;
    long coveredNumber = lastRequestNumber;
    startedBarrierNumber = coveredNumber;
    environment.runtime().countEvent("replication.confirmation_barrier");
    environment
        .session()
        .waitForCurrentMetadata(
            environment.config().getSetupTimeoutNanos(),
            passed -> {
              if (passed) {
                passedBarrierNumber = Math.max(passedBarrierNumber, coveredNumber);
                environment.loop().execute(this::completeAllRequests);
              }
            });
  }
}
