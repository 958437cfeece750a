package io.quorumlog.controllerclient;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrs;
import io.quorumlog.controllerclient.message.ControllerResponse;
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

  /** Bounded by the partitions, each of which has one proposal for each partition epoch. */
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();

  private int inFlightCount;

  IsrProposalWindow(ControllerChannel channel) {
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
      channel.sendRequest(
          new ChangeIsrs(first.brokerId(), first.brokerEpoch(), proposals),
          envelope -> handleResponse(requests, envelope.response()));
    }
  }

  private boolean canMergeNext(long brokerEpoch, int proposalCount) {
    Request next = waitingRequests.peek();
    return next != null
        && next.changes().brokerEpoch() == brokerEpoch
        && proposalCount + next.changes().proposals().size() <= MAX_MERGED_PROPOSAL_COUNT;
  }

  private void handleResponse(List<Request> requests, ControllerResponse response) {
    if (!(response instanceof ControllerResponse.IsrOutcomes(var outcomes))) {
      throw new InvariantViolationException("unexpected response to ISR proposals: " + response);
    }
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
