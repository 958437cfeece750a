package io.quorumlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetadataStreamsTest {
  private final AdminApisFixture broker = new AdminApisFixture(Map.of());

  @Test
  void permitsOneReplacedImageForAnyNumberOfStreams() {
    TopicSelection oldest = selectAndReplaceTopics();
    TopicSelection older = selectAndReplaceTopics();
    TopicSelection current = selectTopics();

    assertThat(
            MetadataStreams.countPermittedStreams(
                List.of(current, older, older), broker.getImage()))
        .isEqualTo(3);
    assertThat(
            MetadataStreams.countPermittedStreams(
                List.of(current, older, oldest), broker.getImage()))
        .isEqualTo(2);
  }

  private TopicSelection selectAndReplaceTopics() {
    TopicSelection selection = selectTopics();
    broker.applyRecords(
        new ChangePartitions(
            AdminApisFixture.ORDERS_ID, List.of(new PartitionChange(0, 2, true, 0b111, 0, 0))));
    return selection;
  }

  private TopicSelection selectTopics() {
    return new TopicSelection(
        broker.getImage().getTopics(), broker.getImage().getPartitionCount(), List.of());
  }
}
