package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.ProducerBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Retries of batches that were deleted before a replica copied the log. */
class DeletedBatchRetryTest {
  private final Scenario scenario = new Scenario(Scenario.createBuilder().voterCount(3));

  @Test
  void rebuiltReplicaReturnsOriginalOffsetsAsTheLeader() {
    List<ProducerBatch> batches =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    scenario.createBatch(
                        "value-" + index, new Observation.ProducerSequence(7, index)))
            .toList();
    batches.forEach(batch -> scenario.startProduce(1, batch, false).waitForResult());
    deleteRecordsBefore(2);
    for (int brokerId : List.of(2, 3)) {
      scenario.crashAndFence(brokerId);
      scenario.getDisk(brokerId).wipe();
      scenario.startBrokers(brokerId);
      scenario.waitForIsr(1, 2, 3);
      // The transferred state must survive a restart as well.
      scenario.crashAndFence(brokerId);
      scenario.startBrokers(brokerId);
      scenario.waitForIsr(1, 2, 3);
    }
    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(1000);

    assertThat(batches)
        .map(batch -> scenario.startProduce(leaderId, batch, true).waitForResult().getResult())
        .containsExactly(0L, 1L, 2L);
  }

  private void deleteRecordsBefore(long offset) {
    scenario.client.deleteRecords(1, scenario.partition, offset, _ -> {});
    scenario.cluster.waitUntil(
        "the records are deleted", () -> scenario.getLog(2).getStartOffset() == offset);
  }
}
