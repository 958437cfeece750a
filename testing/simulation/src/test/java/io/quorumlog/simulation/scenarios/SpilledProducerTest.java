package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.ProducerBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Producers whose state the brokers have evicted from memory. */
class SpilledProducerTest {
  private static final int PRODUCER_COUNT = 300;

  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().voterCount(3).setting("log.cache.bytes", 2048));

  @Test
  void newLeaderRecognizesRetriesAndAppendsPipelinedBatchesInOrder() {
    List<ProducerBatch> batches =
        IntStream.range(0, PRODUCER_COUNT).mapToObj(id -> createBatch(id, 0)).toList();
    batches.forEach(batch -> scenario.startProduce(1, batch, false).waitForResult());
    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(1000);

    for (int id = 0; id < PRODUCER_COUNT; id++) {
      assertThat(scenario.startProduce(leaderId, batches.get(id), true).waitForResult().getResult())
          .isEqualTo(id);
    }
    long lookupCount = scenario.getEventCount("storage.producer_lookup");
    var pipelined =
        IntStream.rangeClosed(1, 5)
            .mapToObj(sequence -> scenario.startProduce(leaderId, createBatch(0, sequence), false))
            .toList();

    assertThat(pipelined)
        .map(append -> append.waitForResult().getResult() - PRODUCER_COUNT)
        .containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(lookupCount).isGreaterThan(PRODUCER_COUNT / 2);
    assertThat(scenario.getEventCount("storage.producer_lookup")).isGreaterThan(lookupCount);
  }

  private ProducerBatch createBatch(int producerId, int sequence) {
    return scenario.createBatch(
        "value-%d-%d".formatted(producerId, sequence),
        new Observation.ProducerSequence(producerId, sequence));
  }
}
