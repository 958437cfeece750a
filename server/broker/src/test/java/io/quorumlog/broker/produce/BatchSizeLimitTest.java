package io.quorumlog.broker.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.Network;
import io.quorumlog.simulated.Simulator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class BatchSizeLimitTest {
  @Test
  void acceptsOnlyBatchesThatFitReplicationFrame() {
    var metadata =
        new MetadataLoader(
            new Simulator(1).addMachine("broker").startProcess().createEventLoop("main"));
    metadata.applyEntry(
        0,
        MetadataBatches.encode(
            List.of(
                new MetadataRecord.CreateTopic(
                    new UUID(1, 1), "large", Map.of("max.message.bytes", "209715200")),
                new MetadataRecord.AddPartitions(
                    new UUID(1, 1),
                    List.of(new MetadataRecord.NewPartition(new int[] {1}, 1, 0b1))))));
    TopicImage topic = metadata.getImage().getTopic("large");
    int maxBatchBytes = 128 << 20;
    ByteBuffer batch = ByteBuffer.allocate(maxBatchBytes + 1);

    assertThat(TopicRules.checkSize(topic, batch))
        .returns(Errors.MESSAGE_TOO_LARGE, Validation.Invalid::error);
    assertThat(TopicRules.checkSize(topic, batch.limit(maxBatchBytes))).isNull();
    assertThat(Network.MAX_NODE_FRAME_BYTES).isGreaterThan(2 * maxBatchBytes);
  }
}
