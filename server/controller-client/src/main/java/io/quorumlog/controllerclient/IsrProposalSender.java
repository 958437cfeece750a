package io.quorumlog.controllerclient;

import io.quorumlog.controllerclient.IsrProposal.Outcome;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends the proposals for which writes wait ahead of the others, in requests of their own. Confined
 * to the main loop.
 */
final class IsrProposalSender {
  private final MetadataView metadata;
  private final IsrProposalWindow urgentWindow;
  private final IsrProposalWindow otherWindow;

  IsrProposalSender(ControllerChannel channel, MetadataView metadata) {
    this.metadata = metadata;
    this.urgentWindow = new IsrProposalWindow(channel, metadata, /* isUrgent= */ true);
    this.otherWindow = new IsrProposalWindow(channel, metadata, /* isUrgent= */ false);
  }

  /** Implements {@link ControllerSession#proposeIsrChanges}. */
  void sendProposals(ChangeIsrs changes, Consumer<List<Outcome>> callback) {
    ClusterImage image = metadata.getImage();
    List<IsrProposal> urgentProposals = new ArrayList<>();
    List<IsrProposal> otherProposals = new ArrayList<>();
    var urgentIndexes = new BitSet();
    for (int index = 0; index < changes.proposals().size(); index++) {
      IsrProposal proposal = changes.proposals().get(index);
      boolean isUrgent = proposal.isUrgent(image);
      urgentIndexes.set(index, isUrgent);
      (isUrgent ? urgentProposals : otherProposals).add(proposal);
    }
    if (urgentProposals.isEmpty() || otherProposals.isEmpty()) {
      (urgentProposals.isEmpty() ? otherWindow : urgentWindow).addRequest(changes, callback);
      return;
    }
    var outcomes = new SplitOutcomes(urgentIndexes, callback);
    urgentWindow.addRequest(
        new ChangeIsrs(changes.brokerId(), changes.brokerEpoch(), urgentProposals),
        received -> outcomes.addOutcomes(outcomes.urgentOutcomes, received));
    otherWindow.addRequest(
        new ChangeIsrs(changes.brokerId(), changes.brokerEpoch(), otherProposals),
        received -> outcomes.addOutcomes(outcomes.otherOutcomes, received));
  }

  /** Restores the caller's order once both requests are answered. */
  private static final class SplitOutcomes {
    final List<Outcome> urgentOutcomes = new ArrayList<>();
    final List<Outcome> otherOutcomes = new ArrayList<>();
    private final BitSet urgentIndexes;
    private final Consumer<List<Outcome>> callback;

    SplitOutcomes(BitSet urgentIndexes, Consumer<List<Outcome>> callback) {
      this.urgentIndexes = urgentIndexes;
      this.callback = callback;
    }

    void addOutcomes(List<Outcome> target, List<Outcome> received) {
      target.addAll(received);
      if (urgentOutcomes.isEmpty() || otherOutcomes.isEmpty()) {
        return;
      }
      Iterator<Outcome> urgent = urgentOutcomes.iterator();
      Iterator<Outcome> other = otherOutcomes.iterator();
      List<Outcome> outcomes = new ArrayList<>();
      while (urgent.hasNext() || other.hasNext()) {
        outcomes.add((urgentIndexes.get(outcomes.size()) ? urgent : other).next());
      }
      callback.accept(outcomes);
    }
  }
}
