package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.TransactionMarker;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Claim;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Verification;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * The part that one offsets partition's groups take in transactions. It writes pending offsets only
 * ahead of their marker: behind it, they would stay pending forever.
 */
public final class TransactionalCommits {
  private final CoordinatorShard shard;
  private final LeaderCalls calls;
  private final RecentAborts aborts;
  private final long openNanos;
  private final long formerLeadershipEndNanos;

  /** For each verification in progress, the markers that have arrived since it began. */
  private final Map<Key, List<List<TransactionMarker>>> markerListsByKey = new HashMap<>();

  /** When the newest connection with a commit was opened, until the transaction's marker. */
  private final Map<Key, Long> connectionOpenNanosByKey = new HashMap<>();

  private record Key(String groupId, long producerId) {}

  public TransactionalCommits(
      CoordinatorShard shard, TransactionEnvironment environment, long formerLeadershipEndNanos) {
    this.shard = shard;
    this.formerLeadershipEndNanos = formerLeadershipEndNanos;
    calls = environment.calls();
    aborts = environment.aborts();
    openNanos = shard.getLoop().getNanos();
  }

  /**
   * Asks the producer's coordinator whether {@code groupId} is in its transaction. After NONE, the
   * callback may write offsets with the reported number, but only during that call. The error
   * {@link TransactionCoordinator#SUPERSEDED_CONNECTION} means that the request is outdated.
   */
  public void verifyGroup(
      Claim claim, String groupId, RequestContext context, Consumer<Verification> callback) {
    var key = new Key(groupId, claim.producerId());
    List<TransactionMarker> markers = new ArrayList<>(0);
    markerListsByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(markers);
    Consumer<Verification> resultHandler =
        result -> {
          stopCollecting(key, markers);
          Errors error = result.error();
          if (error == Errors.NONE) {
            if (shard.isClosed()) {
              error = Errors.NOT_COORDINATOR;
            } else if (!markers.stream()
                .allMatch(
                    marker -> marker.precedes(claim.producerEpoch(), result.transactionNumber()))) {
              error = Errors.COORDINATOR_NOT_AVAILABLE;
            } else if (!admitConnection(key, claim, context)) {
              error = TransactionCoordinator.SUPERSEDED_CONNECTION;
            }
          }
          callback.accept(new Verification(error, result.transactionNumber()));
        };
    calls.verifyParticipants(
        claim,
        Participants.ofGroup(groupId),
        result -> aborts.checkRequest(claim, context, openNanos, result, resultHandler));
  }

  /** Reports NONE once the marker is applied, so that an OffsetFetch shows its effect. */
  void writeMarker(String groupId, TransactionMarker marker, Consumer<Errors> callback) {
    var key = new Key(groupId, marker.producerId());
    markerListsByKey.getOrDefault(key, List.of()).forEach(markers -> markers.add(marker));
    connectionOpenNanosByKey.remove(key);
    shard.writeRecord(new GroupRecord.EndTransaction(groupId, marker), callback);
  }

  private boolean admitConnection(Key key, Claim claim, RequestContext context) {
    long connectionOpenNanos = context.getConnectionOpenNanos();
    StoredGroup group = shard.getStore().getGroup(key.groupId());
    // The offsets that an earlier leader has stored may be from a later transaction with this
    // epoch. KafkaJS looks up the coordinator before each request, so it can have abandoned one
    // only
    // if this broker has coordinated before.
    long minOpenNanos =
        context.getClientBehavior().retriesTransactionRequests()
            ? openNanos
            : formerLeadershipEndNanos;
    boolean mayBeOvertaken =
        !claim.addsParticipant()
            && connectionOpenNanos < minOpenNanos
            && !connectionOpenNanosByKey.containsKey(key)
            && group != null
            && group.hasPendingOffsets(key.producerId());
    return !mayBeOvertaken
        && connectionOpenNanosByKey.merge(key, connectionOpenNanos, Math::max)
            == connectionOpenNanos;
  }

  @SuppressWarnings("ReferenceEquality") // The lists of two verifications may be equal.
  private void stopCollecting(Key key, List<TransactionMarker> markers) {
    markerListsByKey.computeIfPresent(
        key,
        (_, lists) -> {
          lists.removeIf(list -> list == markers);
          return lists.isEmpty() ? null : lists;
        });
  }
}
