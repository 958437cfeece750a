package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Verifies partitions for producers. Those that one request adds share a call and its record. */
public final class PartitionVerifier implements TransactionVerifier {
  private final EventLoop loop;
  private final LeaderCalls calls;
  private final RecentAborts aborts;
  private final Map<Claim, Addition> additionsByClaim = new HashMap<>();

  private record Addition(
      PartitionSet.Builder partitions, List<Consumer<Verification>> callbacks) {}

  public PartitionVerifier(EventLoop loop, LeaderCalls calls, RecentAborts aborts) {
    this.aborts = aborts;
    this.loop = loop;
    this.calls = calls;
  }

  @Override
  public void verifyPartition(
      Claim claim,
      PartitionId partitionId,
      RequestContext context,
      long takeoverNanos,
      Consumer<Verification> callback) {
    if (!claim.addsParticipant()) {
      // In a shared call, a delayed batch for another partition would fail this one too.
      calls.verifyParticipants(
          claim,
          Participants.ofPartitions(PartitionSet.collectPartitions(Stream.of(partitionId))),
          result -> aborts.checkRequest(claim, context, takeoverNanos, result, callback));
      return;
    }
    Addition addition = additionsByClaim.computeIfAbsent(claim, this::startAddition);
    addition.partitions().addPartition(partitionId.topicId(), partitionId.partitionIndex());
    addition.callbacks().add(callback);
  }

  private Addition startAddition(Claim claim) {
    var addition = new Addition(new PartitionSet.Builder(), new ArrayList<>());
    loop.execute(
        () -> {
          additionsByClaim.remove(claim);
          calls.verifyParticipants(
              claim,
              Participants.ofPartitions(addition.partitions().build()),
              result -> addition.callbacks().forEach(callback -> callback.accept(result)));
        });
    return addition;
  }
}
