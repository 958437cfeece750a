package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.admin.TopicAdministration;
import io.quorumlog.controller.leadership.IsrChanges;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.apache.kafka.clients.admin.AlterConfigOp;

/**
 * Decodes, decides and answers one request of each common kind on a worker, and discards the
 * results. A standby has never run this code, and linking it takes hundreds of milliseconds on a
 * busy machine, which would otherwise delay the first change after a failover.
 */
final class RequestWarmup {
  private final AdminOperations operations;
  private final long idHighBits;
  private ClusterImage image;

  /**
   * Shares no mutable state with the controller, so that {@link #rehearseRequests} can run on a
   * worker.
   */
  RequestWarmup(Settings settings, ClusterImage image, long seed) {
    this.operations = new TopicAdministration(settings, new SplittableRandom(seed));
    this.idHighBits = seed;
    this.image = image;
  }

  /** Returns the number of batches that the requests yielded. */
  long rehearseRequests() {
    long startOffset = image.getEndOffset();
    String name = "warmup-" + Long.toHexString(idHighBits);
    decideAdminRequest(new AdminRequest.Synchronize());
    decideAdminRequest(
        new AdminRequest.CreateTopics(
            List.of(new AdminRequest.TopicCreation(idHighBits, name, 1, 1, List.of(), List.of())),
            false,
            ""));
    TopicImage topic = image.getTopic(name);
    if (topic != null) {
      decideIsrProposal(topic);
      var change =
          new AdminRequest.ConfigChange(
              TopicConfigCatalog.RETENTION_MILLIS.getName(), AlterConfigOp.OpType.SET.id(), "1");
      decideAdminRequest(
          new AdminRequest.ConfigureResources(
              List.of(new AdminRequest.TopicConfiguration(topic.getId(), false, List.of(change))),
              false));
      decideAdminRequest(
          new AdminRequest.GrowTopics(
              List.of(new AdminRequest.TopicGrowth(topic.getId(), 2, List.of())), false));
      decideAdminRequest(new AdminRequest.DeleteTopics(List.of(topic.getId())));
    }
    transferRequest(new ControllerRequest.ReadCommitOffset());
    applyDecision(List.of(), new ControllerResponse.Completed());
    return image.getEndOffset() - startOffset;
  }

  private void decideAdminRequest(AdminRequest request) {
    byte[] bytes = AdminRequest.CODEC.encodeToBytes(request);
    transferRequest(new ControllerRequest.Administer(bytes));
    Decision<byte[]> decision = operations.decideRequest(image, (_, _) -> null, bytes);
    applyDecision(decision.records(), new ControllerResponse.AdminResult(decision.response()));
  }

  private void decideIsrProposal(TopicImage topic) {
    PartitionState state = topic.getPartition(0);
    BrokerRegistration leader = image.getBroker(state.leaderId());
    if (leader != null) {
      var proposal =
          new IsrProposal(
              new PartitionId(topic.getId(), 0),
              state.leaderEpoch(),
              state.partitionEpoch(),
              List.of(new IsrProposal.Member(leader.brokerId(), leader.brokerEpoch())));
      var request =
          new ControllerRequest.ChangeIsrs(
              leader.brokerId(), leader.brokerEpoch(), List.of(proposal));
      transferRequest(request);
      Decision<ControllerResponse> decision = IsrChanges.decideProposals(image, _ -> 0, request);
      applyDecision(decision.records(), decision.response());
    }
  }

  private static void transferRequest(ControllerRequest request) {
    var origin = new ControllerRequest.Origin(0, new UUID(0, 0), 0);
    ControllerRequest.Envelope.CODEC.decodeFromBytes(
        ControllerRequest.Envelope.CODEC.encodeToBytes(
            new ControllerRequest.Envelope(0, origin, request)));
  }

  private void applyDecision(List<MetadataRecord> records, ControllerResponse response) {
    if (!records.isEmpty()) {
      image =
          image
              .applyRecords(
                  image.getEndOffset() + 1, MetadataBatches.decode(MetadataBatches.encode(records)))
              .image();
    }
    ControllerResponse.Envelope.CODEC.encodeToBytes(
        new ControllerResponse.Envelope(0, image.getEndOffset(), response));
  }
}
