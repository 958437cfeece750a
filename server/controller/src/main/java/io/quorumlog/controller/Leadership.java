package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.Uuids;
import io.quorumlog.controller.leadership.BrokerTransitions;
import io.quorumlog.controller.leadership.EpochSkips;
import io.quorumlog.controller.liveness.FencingDecision;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.VoterChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The active controller in one leader epoch. Everything that it has queued or decided ends with it.
 */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

  /** Above this many unanswered requests, brokers are told to retry. */
  private static final int MAX_OPEN_REQUEST_COUNT = 16_384;

  /** Ranks a suspected or slow broker behind every other candidate for a leadership. */
  private static final int SUSPECT_LEADER_COUNT = Integer.MAX_VALUE / 2;

  private final ControllerContext context;
  private final DecisionPipeline pipeline;
  private final RegistrationQueue registrations;
  private final IsrProposalQueue isrProposals;
  private final AdminQueue adminQueue;
  private final QuorumQueries queries;
  private final PartitionRecovery recovery;
  private final CommitBoundRecorder commitBounds;
  private final OriginFilter originFilter;
  private final RelocationCheck relocations;
  private final WitnessMaintenance witnesses;
  private final LossSpreadMeter spreadMeter = new LossSpreadMeter();
  private int openRequestCount;

  Leadership(ControllerContext context, int leaderEpoch) {
    this.context = context;
    this.pipeline =
        new DecisionPipeline(
            context.voter(),
            leaderEpoch,
            context.committed(),
            context.changeLog(),
            context.liveness()::recordProgress);
    this.registrations = new RegistrationQueue(context, pipeline);
    this.isrProposals = new IsrProposalQueue(context, pipeline);
    context.adminOperations().handleActivation(context.tracker().getPlacementLoad());
    this.originFilter = new OriginFilter(leaderEpoch);
    this.queries = new QuorumQueries(context, pipeline);
    this.recovery = new PartitionRecovery(context, pipeline);
    this.commitBounds = new CommitBoundRecorder(context, pipeline);
    this.adminQueue =
        new AdminQueue(
            context.loop(),
            pipeline,
            context.adminOperations(),
            context.deletedNames(),
            recovery,
            context.liveness(),
            context.config().adminQueueSize(),
            context.runtime().getMemoryBudget());
    pipeline.appendRecords(
        FeatureUpgrades.planInitialLevel(
            pipeline.getImage(), context.config().supportedLevels(), context.isStopConfirmed()));
    startTerm();
    // No broker may become active, and refuse that user, before it exists.
    pipeline.appendRecords(context.adminOperations().planInitialUser(pipeline.getImage()));
    pipeline.appendRecords(
        EpochSkips.planTakeoverSkip(pipeline.getImage(), context.loop().getWallClockMillis()));
    this.relocations = new RelocationCheck(context, pipeline);
    relocations.startChecks();
    new LeaderlessReport(context, pipeline, recovery).scheduleReport();
    this.witnesses = new WitnessMaintenance(context, pipeline);
    new MaintenanceTasks(context, pipeline, witnesses, spreadMeter).scheduleRound();
    new SlowBrokerMaintenance(context, pipeline, witnesses).scheduleRound();
  }

  BalancerActions createBalancerActions() {
    return new BalancerActions(context, pipeline);
  }

  int getLeaderEpoch() {
    return pipeline.getLeaderEpoch();
  }

  /**
   * Drops the unanswered requests. Brokers repeat them when they learn of the next active
   * controller.
   */
  void close() {
    pipeline.close();
  }

  void handleDelta(MetadataDelta delta) {
    if (pipeline.getImage().getControllerTerms().terms().isEmpty()) {
      startTerm();
    }
    recovery.handleDelta(delta);
    commitBounds.handleDelta(delta);
    relocations.handleDelta(delta);
    witnesses.handleDelta(delta);
    spreadMeter.handleDelta(delta, context.loop().getNanos());
  }

  private void startTerm() {
    if (pipeline.getImage().getFeatures().level() >= FeatureLevels.CONTROLLER_TERMS) {
      UUID termId = Uuids.createRandomUuid(context.loop().getRandom());
      pipeline.appendRecords(List.of(new MetadataRecord.StartControllerTerm(termId)));
    }
  }

  /** See {@link DecisionPipeline#findPendingDelta}. */
  @Nullable MetadataDelta findPendingDelta(byte[] payload) {
    return pipeline.findPendingDelta(payload);
  }

  /** Called after the oldest batch of this leadership has been applied to the committed image. */
  void handleCommit() {
    pipeline.handleCommit();
    adminQueue.scheduleDrain();
  }

  void handleRequest(
      ControllerRequest.Origin origin,
      ControllerRequest request,
      Consumer<ControllerResponse> sender) {
    if (originFilter.replacesConnection(origin)) {
      isrProposals.dropRequests(origin.channelId());
    }
    if (!originFilter.admitOrigin(origin)) {
      context.runtime().countEvent("controller.stale_attempt_refused");
      sender.accept(new ControllerResponse.Unavailable());
      return;
    }
    Consumer<ControllerResponse> responder =
        response -> {
          openRequestCount--;
          sender.accept(response);
        };
    if (++openRequestCount > MAX_OPEN_REQUEST_COUNT) {
      refuseRequest(responder);
      return;
    }
    switch (request) {
      case ControllerRequest.Register register -> registrations.addRequest(register, responder);
      case ControllerRequest.ChangeIsrs changeIsrs ->
          isrProposals.addRequest(origin.channelId(), changeIsrs, responder);
      case ControllerRequest.ChangeIsrGroups changeIsrs ->
          isrProposals.addRequest(origin.channelId(), changeIsrs, responder);
      case ControllerRequest.ShutDown shutDown ->
          pipeline.submitDecision(
              ChangeCause.SHUTDOWN,
              new Decision<>(planShutdown(shutDown), new ControllerResponse.Completed()),
              responder.andThen(_ -> logCommit()));
      case ControllerRequest.ReadCommitOffset _ -> queries.readCommitOffset(responder);
      case ControllerRequest.ReadQuorumStatus _ -> queries.readQuorumStatus(responder);
      case ControllerRequest.ChangeVoters(VoterChange change) ->
          queries.describeQuorum(quorum -> changeVoters(change, quorum, responder));
      case ControllerRequest.RaiseFeatureLevel upgrade ->
          queries.describeQuorum(
              quorum ->
                  pipeline.submitDecision(
                      FeatureUpgrades.decideUpgrade(pipeline.getImage(), quorum, upgrade),
                      responder));
      case ControllerRequest.Administer administer -> {
        if (!adminQueue.offerRequest(administer, responder)) {
          refuseRequest(responder);
        }
      }
    }
  }

  /**
   * Fences and unfences, in one batch if that fits. Parts of {@code decision} that the pending
   * image has overtaken are skipped. Further failures follow at once, before any ISR proposal,
   * because a fencing costs far less than the shrinks that it replaces.
   */
  void handleFencingDecision(FencingDecision decision, Runnable onCommit) {
    Iterator<FencingDecision.Failure> failures = sortByCell(decision.failures()).iterator();
    do {
      appendFencingBatch(decision, failures);
    } while (failures.hasNext());
    pipeline.runAfterCommit(onCommit);
  }

  /** Takes as many of {@code failures} as one batch admits. */
  private void appendFencingBatch(
      FencingDecision decision, Iterator<FencingDecision.Failure> failures) {
    IntUnaryOperator leaderCounts =
        brokerId ->
            decision.suspectedBrokerIds().contains(brokerId)
                    || pipeline.getImage().getSlowBrokerIds().contains(brokerId)
                ? SUSPECT_LEADER_COUNT
                : context.tracker().getLeaderCount(brokerId);
    BrokerTransitions transitions = new BrokerTransitions(pipeline.getImage(), leaderCounts);
    transitions.setSurvivors(decision.survivorIdsByFailedId());

    while (failures.hasNext() && !transitions.isFull()) {
      FencingDecision.Failure failure = failures.next();
      BrokerRegistration broker =
          findIncarnation(failure.broker().brokerId(), failure.broker().brokerEpoch());
      if (broker != null && broker.state() != State.FENCED) {
        LOG.warn(
            NodeEvent.FENCING_DECIDED.getMarker(),
            "Fencing broker {} with brokerEpoch={}: {}",
            broker.brokerId(),
            broker.brokerEpoch(),
            failure.reason());
        context.runtime().countEvent("controller.broker_fenced");
        transitions.changeState(broker, State.FENCED, failure.walPosition());
      }
    }
    for (BrokerRegistration recovered : decision.recoveredBrokers()) {
      BrokerRegistration broker = findIncarnation(recovered.brokerId(), recovered.brokerEpoch());
      if (broker != null && broker.state() == State.FENCED) {
        LOG.info(
            NodeEvent.UNFENCING_DECIDED.getMarker(),
            "Unfencing broker {} with brokerEpoch={}",
            broker.brokerId(),
            broker.brokerEpoch());
        context.runtime().countEvent("controller.broker_unfenced");
        transitions.changeState(broker, State.ACTIVE, broker.walPosition());
      }
    }
    List<MetadataRecord> records = transitions.buildRecords(context.liveness()::recordProgress);
    pipeline.appendRecords(ChangeCause.FENCING, records);
    BatchSummary summary = BatchSummary.summarizeRecords(records);
    if (summary.changedCount() > 0) {
      LOG.info(
          NodeEvent.BROKER_CHANGE_APPENDED.getMarker(),
          "Following the change of {} brokers: {}",
          transitions.getBrokerCount(),
          summary);
      pipeline.runAfterCommit(Leadership::logCommit);
    }
    context.runtime().countEvent("controller.fencing_batch");
  }

  /** The brokers of a cell share topics, so one batch for all of them copies each topic once. */
  private List<FencingDecision.Failure> sortByCell(List<FencingDecision.Failure> failures) {
    if (failures.size() <= 1) {
      return failures;
    }
    BrokerConfigs configs = pipeline.getImage().getBrokerConfigs();
    List<FencingDecision.Failure> sorted = new ArrayList<>(failures);
    sorted.sort(
        Comparator.comparingInt(
            failure -> configs.getValue(failure.broker().brokerId(), BrokerConfigs.CELL)));
    return sorted;
  }

  private void changeVoters(
      VoterChange change, QuorumDescription quorum, Consumer<ControllerResponse> responder) {
    VoterChange.Result refusal = VoterAdmission.findRefusal(pipeline.getImage(), quorum, change);
    if (refusal != null) {
      responder.accept(new ControllerResponse.VoterChangeResult(refusal));
      return;
    }
    context
        .voter()
        .changeVoters(
            getLeaderEpoch(),
            change,
            result -> {
              if (!pipeline.isClosed()) {
                responder.accept(new ControllerResponse.VoterChangeResult(result));
              }
            });
  }

  private List<MetadataRecord> planShutdown(ControllerRequest.ShutDown request) {
    BrokerRegistration broker = findIncarnation(request.brokerId(), request.brokerEpoch());
    if (broker == null || broker.state() != State.ACTIVE) {
      return List.of();
    }
    BrokerTransitions transitions =
        new BrokerTransitions(pipeline.getImage(), context.tracker()::getLeaderCount);
    transitions.changeState(broker, State.SHUTTING_DOWN, broker.walPosition());
    List<MetadataRecord> records = transitions.buildRecords(context.liveness()::recordProgress);
    LOG.info(
        NodeEvent.BROKER_CHANGE_APPENDED.getMarker(),
        "Broker {} is shutting down: {}",
        broker.brokerId(),
        BatchSummary.summarizeRecords(records));
    context.runtime().countEvent("controller.controlled_shutdown");
    return records;
  }

  private static void logCommit() {
    LOG.info(NodeEvent.BROKER_CHANGE_COMMITTED.getMarker(), "Committed the change of brokers");
  }

  private @Nullable BrokerRegistration findIncarnation(int brokerId, long brokerEpoch) {
    BrokerRegistration broker = pipeline.getImage().getBroker(brokerId);
    return broker != null && broker.brokerEpoch() == brokerEpoch ? broker : null;
  }

  private void refuseRequest(Consumer<ControllerResponse> responder) {
    context.runtime().countEvent("controller.request_refused");
    responder.accept(new ControllerResponse.Unavailable());
  }
}
