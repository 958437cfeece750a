package io.quorumlog.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.protocol.admin.BrokerStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartBatchesTest {
  /** Broker 5 shares a partition with broker 2, across cells. */
  private static final List<BrokerStatus> BROKERS =
      List.of(
          createBroker(1, "b", 0, List.of()),
          createBroker(2, "a", 0, List.of(5)),
          createBroker(3, "a", 0, List.of()),
          createBroker(4, "a", 1, List.of()),
          createBroker(5, "a", 2, List.of(2)),
          createBroker(6, "a", 2, List.of()));

  @Test
  void selectsOneBrokerOfEachCellInOneRack() {
    assertThat(RestartBatches.selectBatch(BROKERS, null)).containsExactly(2, 4, 6);
  }

  @Test
  void selectsNoPeersAtAnyParallelism() {
    assertThat(RestartBatches.selectBatch(BROKERS, 2)).containsExactly(2, 3);
    assertThat(RestartBatches.selectBatch(BROKERS, 6)).containsExactly(2, 3, 4, 6);
  }

  @Test
  void selectsAllBrokersOfNodeOrNone() {
    List<BrokerStatus> brokers =
        List.of(
            createBroker(1, "a", 0, List.of()),
            createBroker(2, "a", 1, List.of()),
            createBroker(3, "a", 2, List.of()),
            createBroker(2_000_000_101, "a", 0, List.of(2_000_000_201)),
            createBroker(2_000_000_201, "a", 1, List.of(2_000_000_101)));

    assertThat(RestartBatches.selectBatch(brokers, null)).containsExactly(1, 3, 2_000_000_101);
    assertThat(RestartBatches.selectBatch(brokers, 1)).containsExactly(1, 2_000_000_101);
  }

  private static BrokerStatus createBroker(
      int brokerId, String rack, int cellId, List<Integer> peerIds) {
    return new BrokerStatus(
        brokerId, true, rack, cellId, peerIds, 0, 0, 0, false, false, CatchUpProgress.NONE);
  }
}
