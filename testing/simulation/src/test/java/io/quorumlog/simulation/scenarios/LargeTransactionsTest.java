package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.TransactionRequests;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Two transactions grow at the same rate. Each broker has memory for about 440 participants, and a
 * reserve for 110.
 */
class LargeTransactionsTest {
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(10);

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().brokerCount(3).setting("offsets.topic.num.partitions", 3));
  private final List<TopicPartition> partitions = scenario.cluster.createTopic("wide", 420, 1);

  private final class Transaction {
    private final TransactionRequests requests;
    private final int coordinatorId;
    private final ProducerIdentity producer;
    private final int partitionCount;
    private int participantCount;

    Transaction(String transactionalId, int partitionCount) {
      this.partitionCount = partitionCount;
      requests =
          new TransactionRequests(scenario.client, transactionalId, /* usesVersion2= */ false);
      coordinatorId = scenario.cluster.getCoordinatorId(transactionalId);
      int timeoutMillis = (int) TRANSACTION_TIMEOUT.toMillis();
      producer =
          scenario
              .<ProducerIdentity>callClient(
                  callback ->
                      requests.initProducer(
                          coordinatorId, ProducerIdentity.NONE, timeoutMillis, callback))
              .getResult();
    }

    /** Tries to add a participant, and commits after the last one. */
    void sendNextRequest() {
      if (participantCount == partitionCount) {
        return;
      }
      Outcome<Boolean> outcome =
          scenario.callClient(
              callback ->
                  requests.addPartition(
                      coordinatorId, producer, partitions.get(participantCount), callback));
      if (outcome.error() == Errors.COORDINATOR_LOAD_IN_PROGRESS) {
        scenario.runForMillis(10);
        return;
      }
      assertThat(outcome.error())
          .as("after %d participants", participantCount)
          .isEqualTo(Errors.NONE);
      if (++participantCount == partitionCount) {
        Outcome<ProducerIdentity> commit =
            scenario.callClient(
                callback -> requests.endTransaction(coordinatorId, producer, true, callback));
        assertThat(commit.error()).isEqualTo(Errors.NONE);
      }
    }
  }

  @BeforeEach
  void restartBrokersWithSmallHeaps() {
    for (ClusterNode broker : scenario.cluster.getBrokers()) {
      broker.getMachine().crash();
      broker.getMachine().setMemoryBudget(new MemoryBudget(4 << 20, 128 << 20));
      scenario.startNode(broker);
      scenario.waitUntilConverged();
    }
    scenario.electLeaders(1, ElectionType.PREFERRED);
    scenario.runForMillis(1000);
  }

  @Test
  void commitsBothOnOneCoordinator() {
    commitConcurrently(1, 300);
  }

  @Test
  @ExpectedToFail(
      value = "each is the first in its coordinator's queue, and waits for the other's memory",
      withExceptions = AssertionError.class)
  void commitsBothOnDifferentCoordinators() {
    commitConcurrently(2, 300);
  }

  @Test
  @ExpectedToFail(
      value = "the second keeps two fifths of the memory, which the first needs",
      withExceptions = AssertionError.class)
  void commitsBothOnOneCoordinatorIfEachNeedsMostOfItsMemory() {
    commitConcurrently(1, 420);
  }

  private void commitConcurrently(int secondCoordinatorId, int partitionCount) {
    List<Transaction> transactions =
        List.of(
            new Transaction(findTransactionalId("first", 1), partitionCount),
            new Transaction(findTransactionalId("second", secondCoordinatorId), partitionCount));
    long deadlineNanos = scenario.simulator.getNanos() + TRANSACTION_TIMEOUT.toNanos();
    while (transactions.stream().anyMatch(open -> open.participantCount < partitionCount)) {
      assertThat(scenario.simulator.getNanos())
          .as("participants: %s", transactions.stream().map(open -> open.participantCount).toList())
          .isLessThan(deadlineNanos);
      transactions.forEach(Transaction::sendNextRequest);
    }
    assertThat(scenario.getEventCount("coordinator.transaction_memory_exhausted")).isPositive();
  }

  private String findTransactionalId(String prefix, int coordinatorId) {
    return Scenario.createValues(prefix, 20).stream()
        .filter(id -> scenario.cluster.getCoordinatorId(id) == coordinatorId)
        .findFirst()
        .orElseThrow();
  }
}
