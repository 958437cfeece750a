package io.quorumlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RefreshBarrierTest {
  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      simulator.addMachine("broker").startProcess().createEventLoop("broker");
  private final MetadataLoader loader = new MetadataLoader(loop);
  private final List<Runnable> metadataWaiters = new ArrayList<>();
  private final RefreshBarrier barrier = new RefreshBarrier(loop, loader, metadataWaiters::add);
  private int answerCount;

  @BeforeEach
  void registerBroker() {
    var endpoint = new Endpoint("host", 1);
    var id = new UUID(1, 2);
    applyRecord(
        new MetadataRecord.RegisterBroker(
            new BrokerRegistration(
                2, 1, id, id, endpoint, endpoint, "rack", State.ACTIVE, 0, false)));
    simulator.runFor(Duration.ofSeconds(1));
  }

  @Test
  void waitsForCurrentMetadataIfOnlyPositionsChange() {
    requestRefresh();
    applyRecord(new MetadataRecord.ChangeBroker(2, State.ACTIVE, 100, false));
    assertThat(answerCount).isZero();

    metadataWaiters.forEach(this::runOnLoop);
    assertThat(answerCount).isEqualTo(1);
  }

  @Test
  void answersOnceAndWithoutCurrentMetadataAfterAFencing() {
    requestRefresh();
    applyRecord(new MetadataRecord.ChangeBroker(2, State.FENCED, 0, false));
    requestRefresh();
    assertThat(answerCount).isEqualTo(2);

    metadataWaiters.forEach(this::runOnLoop);
    assertThat(answerCount).isEqualTo(2);
  }

  @Test
  void waitsForCurrentMetadataLongAfterAFencing() {
    applyRecord(new MetadataRecord.ChangeBroker(2, State.FENCED, 0, false));
    simulator.runFor(Duration.ofSeconds(1));

    requestRefresh();
    assertThat(answerCount).isZero();
  }

  private void requestRefresh() {
    runOnLoop(() -> barrier.waitForLeaders(() -> answerCount++));
  }

  private void applyRecord(MetadataRecord record) {
    runOnLoop(
        () ->
            loader.applyEntry(
                loader.getImage().getEndOffset(), MetadataBatches.encode(List.of(record))));
  }

  private void runOnLoop(Runnable task) {
    loop.execute(task);
    simulator.runFor(Duration.ofMillis(5));
  }
}
