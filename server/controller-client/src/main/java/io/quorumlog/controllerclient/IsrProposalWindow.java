package io.quorumlog.controllerclient;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrGroups;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrs;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.controllerclient.message.ControllerResponse.IsrGroupOutcomes;
import io.quorumlog.controllerclient.message.ControllerResponse.IsrOutcomes;
import io.quorumlog.metadata.MetadataView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bounds a broker's ISR requests in flight, so that the controller's answers pace them, and no
 * other request waits behind more than a few on the connection. Requests that have waited are
 * merged. Confined to the main loop.
 */
final class IsrProposalWindow {
  /** The second request is decided while the first one commits. */
  private static final int MAX_IN_FLIGHT_COUNT = 2;

  private static final int MAX_MERGED_PROPOSAL_COUNT = 2048;

  private record Request(ChangeIsrs changes, Consumer<List<IsrProposal.Outcome>> callback) {}

  private final ControllerChannel channel;
  private final MetadataView metadata;
  private final boolean isUrgent;

  /** Bounded by the partitions, each of which has one proposal for each partition epoch. */
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();

  private int inFlightCount;

  IsrProposalWindow(ControllerChannel channel, MetadataView metadata, boolean isUrgent) {
    this.metadata = metadata;
    this.isUrgent = isUrgent;
    this.channel = channel;
  }

  void addRequest(ChangeIsrs changes, Consumer<List<IsrProposal.Outcome>> callback) {
    waitingRequests.add(new Request(changes, callback));
    sendRequests();
  }

  private void sendRequests() {
    while (inFlightCount < MAX_IN_FLIGHT_COUNT && !waitingRequests.isEmpty()) {
      List<Request> requests = new ArrayList<>(List.of(waitingRequests.remove()));
      ChangeIsrs first = requests.getFirst().changes();
      List<IsrProposal> proposals = new ArrayList<>(first.proposals());
      while (canMergeNext(first.brokerEpoch(), proposals.size())) {
        requests.add(waitingRequests.remove());
        proposals.addAll(requests.getLast().changes().proposals());
      }
      inFlightCount++;
      sendRequest(
          new ChangeIsrs(first.brokerId(), first.brokerEpoch(), proposals),
          outcomes -> handleOutcomes(requests, outcomes));
    }
  }

  private void sendRequest(ChangeIsrs changes, Consumer<List<IsrProposal.Outcome>> callback) {
    if (metadata.getImage().getFeatures().level() < FeatureLevels.GROUPS_ISR_PROPOSALS) {
      channel.sendRequest(
          changes,
          envelope -> callback.accept(castResponse(envelope, IsrOutcomes.class).outcomes()));
      return;
    }
    var grouping = new IsrProposalGrouping(changes.proposals());
    channel.sendRequest(
        new ChangeIsrGroups(
            changes.brokerId(), changes.brokerEpoch(), isUrgent, grouping.buildGroupProposals()),
        envelope ->
            callback.accept(
                grouping.listOutcomes(castResponse(envelope, IsrGroupOutcomes.class).outcomes())));
  }

  private boolean canMergeNext(long brokerEpoch, int proposalCount) {
    Request next = waitingRequests.peek();
    return next != null
        && next.changes().brokerEpoch() == brokerEpoch
        && proposalCount + next.changes().proposals().size() <= MAX_MERGED_PROPOSAL_COUNT;
  }

  private static <T> T castResponse(ControllerResponse.Envelope envelope, Class<T> expectedType) {
    if (!expectedType.isInstance(envelope.response())) {
      throw new InvariantViolationException(
          "unexpected response to ISR proposals: " + envelope.response());
    }
    return expectedType.cast(envelope.response());
  }

  private void handleOutcomes(List<Request> requests, List<IsrProposal.Outcome> outcomes) {
    inFlightCount--;
    sendRequests();
    int startIndex = 0;
    for (Request request : requests) {
      int endIndex = startIndex + request.changes().proposals().size();
      request.callback().accept(outcomes.subList(startIndex, endIndex));
      startIndex = endIndex;
    }
  }
}
