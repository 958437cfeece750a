package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.controller.leadership.BrokerTransitions;
import io.quorumlog.controller.leadership.Registrations;
import io.quorumlog.controller.liveness.EntryPacer;
import io.quorumlog.controllerclient.message.ControllerRequest.Register;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Decides registrations in their order of arrival. Those that arrive within an interval of the
 * {@link EntryPacer} share an entry, whose effect equals that of one entry for each.
 */
final class RegistrationQueue {
  private record Request(Register registration, Consumer<ControllerResponse> responder) {}

  private final ControllerContext context;
  private final DecisionPipeline pipeline;
  private final EntryPacer pacer;

  /** Bounded by the leadership's limit on open requests. */
  private final ArrayDeque<Request> requests = new ArrayDeque<>();

  RegistrationQueue(ControllerContext context, DecisionPipeline pipeline) {
    this.context = context;
    this.pipeline = pipeline;
    this.pacer = new EntryPacer(context.loop(), this::decideRequests);
  }

  void addRequest(Register registration, Consumer<ControllerResponse> responder) {
    int brokerId = registration.brokerId();
    // The broker's controller.quorum.voters may lack a controller that was added later.
    if (context.voterIds().contains(brokerId) && pipeline.getImage().getBroker(brokerId) == null) {
      responder.accept(new ControllerResponse.Rejected("it is the id of a controller"));
      return;
    }
    requests.add(new Request(registration, responder));
    decideRequests();
  }

  private void decideRequests() {
    while (!requests.isEmpty() && !pipeline.isClosed() && !pacer.deferEntry()) {
      decideEntry();
    }
  }

  private void decideEntry() {
    ClusterImage image = pipeline.getImage();
    long endOffset = image.getEndOffset() + 1;
    List<MetadataRecord> records = new ArrayList<>();
    List<Runnable> responses = new ArrayList<>();
    int changedCount = 0;
    while (!requests.isEmpty() && changedCount < BrokerTransitions.MAX_REPLICAS_PER_BATCH) {
      Request request = requests.remove();
      Decision<ControllerResponse> decision =
          Registrations.decideRegistration(
              image,
              Objects.requireNonNull(context.committed().getClusterId()),
              context.tracker()::getLeaderCount,
              request.registration);
      records.addAll(decision.records());
      responses.add(() -> request.responder.accept(decision.response()));
      if (!requests.isEmpty() && !decision.records().isEmpty()) {
        MetadataDelta delta = image.applyRecords(endOffset, decision.records());
        image = delta.image();
        changedCount += delta.changedPartitions().size();
      }
      context.liveness().recordProgress();
    }
    pipeline.submitDecision(
        ChangeCause.REGISTRATION,
        new Decision<>(records, new ControllerResponse.Completed()),
        _ -> responses.forEach(Runnable::run));
    if (!records.isEmpty()) {
      context.runtime().countEvent("controller.registration_batch");
      pacer.recordEntry(pipeline.getImage());
    }
  }
}
