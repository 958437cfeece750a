package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.controllerclient.IsrGroupProposal;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.IsrProposalGrouping;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.admin.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;

/**
 * Links the call sites of the brokers' requests, which a standby never receives. The AOT cache
 * cannot hold reflective accessors or pattern switches, so they would be generated right after a
 * takeover, when the machine is saturated. See journal/controller-takeover.md.
 */
final class RequestPathLinker {
  private static final UUID SCRATCH_ID = new UUID(1, 1);

  private RequestPathLinker() {}

  /** Works on a scratch image, and changes no state. */
  static void linkRequestPath(AdminOperations operations) {
    var proposal =
        new IsrProposal(
            new PartitionId(SCRATCH_ID, 0), 0, 0, List.of(new IsrProposal.Member(0, 0, 0)));
    var grouping = new IsrProposalGrouping(List.of(proposal));
    var origin = new ControllerRequest.Origin(0, SCRATCH_ID, 0);
    for (ControllerRequest request :
        List.of(
            new ControllerRequest.ReadCommitOffset(),
            new ControllerRequest.ChangeIsrs(0, 0, List.of(proposal)),
            new ControllerRequest.ChangeIsrGroups(0, 0, false, grouping.buildGroupProposals()),
            new ControllerRequest.Administer(0, 0, 0, 0, new byte[0]))) {
      linkCodec(
          ControllerRequest.Envelope.CODEC, new ControllerRequest.Envelope(0, origin, request));
    }
    for (ControllerResponse response :
        List.of(
            new ControllerResponse.Completed(),
            new ControllerResponse.IsrOutcomes(List.of(IsrProposal.Outcome.COMMITTED)),
            new ControllerResponse.IsrGroupOutcomes(List.of(new IsrGroupProposal.Outcomes(0, 0))),
            new ControllerResponse.AdminResult(decideScratchChange(operations)))) {
      linkCodec(ControllerResponse.Envelope.CODEC, new ControllerResponse.Envelope(0, 0, response));
    }
  }

  private static byte[] decideScratchChange(AdminOperations operations) {
    ClusterImage image =
        ClusterImages.createEmpty()
            .applyRecords(
                1, List.of(new MetadataRecord.CreateTopic(SCRATCH_ID, "scratch", Map.of())))
            .image();
    var change = new AdminRequest.ConfigChange("retention.ms", OpType.SET.id(), "-1");
    var request =
        new AdminRequest.ConfigureResources(
            List.of(new AdminRequest.TopicConfiguration(SCRATCH_ID, false, List.of(change))),
            false);
    Decision<byte[]> decision =
        operations.decideRequest(image, (_, _) -> null, AdminRequest.CODEC.encodeToBytes(request));
    List<MetadataRecord> records = new ArrayList<>(decision.records());
    records.add(new MetadataRecord.CompleteRequest(0, 0, 0, decision.response()));
    records.add(new MetadataRecord.SkipEpochs(0, 0));
    var _ = image.applyBatch(2, MetadataBatches.encode(records));
    return decision.response();
  }

  private static <T> void linkCodec(WireCodec<T> codec, T message) {
    codec.decodeFromBytes(codec.encodeToBytes(message));
  }
}
