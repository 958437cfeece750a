package io.quorumlog.monitoring.lag;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.monitoring.lag.BrokerReport.GroupOffsets;
import io.quorumlog.monitoring.lag.BrokerReport.LedPartition;
import io.quorumlog.monitoring.lag.ClusterLag.GroupLag;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LagCalculatorTest {
  private static final int LEADER_ID = 1;
  private static final UUID TOPIC_ID = new UUID(1, 1);
  private static final UUID OFFSETS_TOPIC_ID = new UUID(1, 2);
  private static final NewPartition PARTITION = new NewPartition(new int[] {1, 2}, LEADER_ID, 0b11);
  private static final ClusterImage IMAGE =
      ClusterImages.createEmpty()
          .applyRecords(
              1,
              List.of(
                  new MetadataRecord.CreateTopic(TOPIC_ID, "orders", Map.of()),
                  new MetadataRecord.AddPartitions(TOPIC_ID, Collections.nCopies(3, PARTITION)),
                  new MetadataRecord.CreateTopic(
                      OFFSETS_TOPIC_ID, TopicImage.OFFSETS_TOPIC_NAME, Map.of()),
                  new MetadataRecord.AddPartitions(OFFSETS_TOPIC_ID, List.of(PARTITION))))
          .image();
  private static final List<LedPartition> PARTITIONS =
      List.of(createPartition(0, 0, 10), createPartition(1, 90, 100), createPartition(2, 5, 5));

  private final LagCalculator calculator = new LagCalculator(IMAGE, 10_000);

  @Test
  void countsNeitherDeletedRecordsNorCommitsBeyondTheEnd() {
    calculator.addPage(LEADER_ID, createReport(PARTITIONS, 7, 20, 9));

    assertThat(calculator.computeLag(1, List.of()))
        .isEqualTo(
            new ClusterLag(List.of(createRow(13, 13L, 10)), Map.of("orders", 115L), 0, 0, 0, null));
  }

  @Test
  void countsToTheStableOffsetAndNamesTheOldestTransaction() {
    List<LedPartition> partitions =
        List.of(
            new LedPartition(new PartitionId(TOPIC_ID, 0), 0, 8, 10, 500),
            new LedPartition(new PartitionId(TOPIC_ID, 1), 0, 4, 10, 900),
            createPartition(2, 5, 5));
    calculator.addPage(LEADER_ID, createReport(partitions, 7, 6, 5));

    assertThat(calculator.computeLag(1, List.of()))
        .isEqualTo(
            new ClusterLag(
                List.of(new GroupLag("billing", "orders", 1, 1L, 1, 6)),
                Map.of("orders", 25L),
                0,
                0,
                0,
                new ClusterLag.OpenTransaction("orders", 1, 4, 900)));
  }

  @Test
  void knowsLagIfOnlyEmptyPartitionsHaveNoCommit() {
    calculator.addPage(LEADER_ID, createReport(PARTITIONS, 7, 100));

    assertThat(calculator.computeLag(1, List.of()).groups().getFirst().getLag()).isEqualTo(3);
  }

  @Test
  void givesBoundsIfPartitionWithRecordsHasNoCommit() {
    calculator.addPage(LEADER_ID, createReport(PARTITIONS, 7, -1));

    GroupLag row = calculator.computeLag(1, List.of()).groups().getFirst();
    assertThat(row).isEqualTo(createRow(3, 13L, 3));
    assertThat(row.getLag()).isNull();
  }

  @Test
  void ignoresReplacedLeaderAndStatesWhatIsMissing() {
    calculator.addPage(2, createReport(PARTITIONS, 1, 0, 0));
    calculator.addPage(LEADER_ID, createReport(List.of(createPartition(0, 0, 12)), 8));

    assertThat(calculator.computeLag(3, List.of()))
        .isEqualTo(new ClusterLag(List.of(createRow(4, null, 4)), Map.of(), 1, 0, 0, null));
  }

  @Test
  void keepsEarlierGroupUntilItsCoordinatorReportsWithoutIt() {
    List<GroupLag> previousRows = List.of(createRow(13, 13L, 10));
    calculator.addPage(LEADER_ID, new BrokerReport(PARTITIONS, List.of(), List.of(), false));
    assertThat(calculator.computeLag(1, previousRows))
        .isEqualTo(
            new ClusterLag(List.of(createRow(0, null, 0)), Map.of("orders", 115L), 1, 1, 0, null));

    calculator.addPage(LEADER_ID, new BrokerReport(List.of(), List.of(), List.of(0), true));
    assertThat(calculator.computeLag(1, previousRows).groups()).isEmpty();
  }

  @Test
  void countsRowThatExceedsMemoryLimitAndKeepsOthers() {
    var large = new GroupOffsets("x".repeat(32_000), TOPIC_ID, new int[1], new long[1]);
    calculator.addPage(LEADER_ID, new BrokerReport(List.of(), List.of(large), List.of(), false));
    calculator.addPage(LEADER_ID, createReport(PARTITIONS, 7, 20, 9));

    assertThat(calculator.computeLag(1, List.of()))
        .isEqualTo(
            new ClusterLag(List.of(createRow(13, 13L, 10)), Map.of("orders", 115L), 0, 0, 1, null));
  }

  private static LedPartition createPartition(int index, long startOffset, long highWatermark) {
    return new LedPartition(
        new PartitionId(TOPIC_ID, index), startOffset, highWatermark, highWatermark, 0);
  }

  /** The group has {@code offsets} in the topic's first partitions. */
  private static BrokerReport createReport(List<LedPartition> partitions, long... offsets) {
    var group =
        new GroupOffsets(
            "billing", TOPIC_ID, IntStream.range(0, offsets.length).toArray(), offsets);
    return new BrokerReport(partitions, List.of(group), List.of(0), true);
  }

  private static GroupLag createRow(long minLag, @Nullable Long maxLag, long maxPartitionLag) {
    return new GroupLag("billing", "orders", minLag, maxLag, maxPartitionLag, 0);
  }
}
