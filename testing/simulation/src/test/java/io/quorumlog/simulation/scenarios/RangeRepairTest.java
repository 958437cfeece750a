package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas are damaged, but every record is readable on one of them. */
class RangeRepairTest {
  private static final List<String> VALUES = Scenario.createValues("value", 300);

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .setting("log.scrub.interval.ms", 3000)
              .setting("log.cache.retention.ms", 0)
              .setting("log.checkpoint.interval.ms", 500)
              .setting("log.index.interval.bytes", 1000)
              .setting("log.index.max.extents", 2)
              .setting("log.segment.merge.threshold", 4)
              .setting("replica.chunk.bytes", 2000)
              .setting("offsets.topic.replication.factor", 5));

  @BeforeEach
  void produceValues() {
    scenario.produceValues(VALUES);
    scenario.runForMillis(5000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void mergesLogsThatAreDamagedInDifferentRanges(int seed) {
    stopBrokers(1, 2, 3);
    Random random = new Random(seed);
    for (int index = 0; index < VALUES.size(); index += 4 + random.nextInt(40)) {
      int intactId = 1 + random.nextInt(3);
      corruptValue(1 + intactId % 3, index);
      corruptValue(1 + (intactId + 1) % 3, index);
    }
    scenario.startStoppedNodes();

    assertAllReplicasAreRepaired();
  }

  @Test
  void rebuildsWipedFollowerAcrossUnreadableRangeOfTheLeader() {
    stopBrokers(1, 2, 3);
    corruptValue(1, 100);
    corruptValue(2, 200);
    scenario.getDisk(3).wipe();
    scenario.startStoppedNodes();

    assertAllReplicasAreRepaired();
  }

  /** The leader has lost a segment's index too, and is the only member of the ISR. */
  @Test
  void replacesTruncatedSegmentOfTheLeader() {
    stopBrokers(2, 3);
    corruptValue(2, VALUES.size() - 1);
    corruptValue(3, VALUES.size() - 1);
    scenario.waitForIsr(1);
    String path = findSegment(1, 0).orElseThrow();
    scenario.getDisk(1).truncateFile(path, 100);
    scenario.waitForEvent("replication.range_unavailable");
    scenario.startStoppedNodes();

    assertAllReplicasAreRepaired();
  }

  @Test
  void patchesFollowerOfIntactLeaderWithoutCopyingItsLog() {
    stopBrokers(2);
    corruptValue(2, 100);
    corruptValue(2, 290);
    scenario.startStoppedNodes();

    assertAllReplicasAreRepaired();
    assertThat(scenario.getEventCount("replication.log_reset")).isZero();
  }

  @Test
  void copiesWholeLogOfFollowerThatNeedsTooManyPatches() {
    stopBrokers(2);
    for (int index = 0; index < VALUES.size(); index += 2) {
      corruptValue(2, index);
    }
    scenario.startStoppedNodes();

    assertAllReplicasAreRepaired();
    assertThat(scenario.getEventCount("replication.log_reset")).isOne();
  }

  @Test
  void discardsNoLogWhileOneRangeIsUnreadableEverywhere() {
    stopBrokers(1, 2, 3);
    List.of(1, 2, 3).forEach(brokerId -> corruptValue(brokerId, 150));
    scenario.startStoppedNodes();
    scenario.runForMillis(30_000);

    assertThat(scenario.getEventCount("replication.range_unavailable")).isPositive();
    assertThat(scenario.getEventCount("replication.log_reset")).isZero();
    assertThat(scenario.getEventCount("replication.range_repair_completed")).isZero();
  }

  private void assertAllReplicasAreRepaired() {
    scenario.runForMillis(60_000);
    assertThat(scenario.getEventCount("storage.range_patched")).isPositive();
    scenario.assertReplicasHold(VALUES);

    scenario.produceValues("after");
    stopBrokers(1, 2, 3);
    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);
    scenario.assertReplicasHold(Stream.concat(VALUES.stream(), Stream.of("after")).toList());
  }

  private void stopBrokers(int... brokerIds) {
    Arrays.stream(brokerIds).forEach(brokerId -> scenario.getMachine(brokerId).losePower());
  }

  private void corruptValue(int brokerId, int index) {
    String path = findSegment(brokerId, index).orElseThrow();
    scenario.getDisk(brokerId).flipBit(path, findValue(brokerId, path, index));
  }

  private Optional<String> findSegment(int brokerId, int index) {
    return scenario.getDisk(brokerId).listPaths().stream()
        .filter(path -> path.contains("records/segment-") && findValue(brokerId, path, index) >= 0)
        .findFirst();
  }

  /** The key is followed by the first byte of the padding's length, which is no digit. */
  private int findValue(int brokerId, String path, int index) {
    String contents =
        new String(scenario.getDisk(brokerId).readDurableBytes(path), StandardCharsets.ISO_8859_1);
    return contents.indexOf(VALUES.get(index) + (char) 0xe8);
  }
}
