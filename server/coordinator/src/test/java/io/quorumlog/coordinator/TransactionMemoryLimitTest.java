package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.replication.GroupCapacity;
import io.quorumlog.runtime.MemoryBudget;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/**
 * The memory suffices for 200 participants. They are groups, because only those get markers here.
 */
class TransactionMemoryLimitTest {
  private static final int CLIENT_COUNT = 6;
  private static final int PARTICIPANT_COUNT = 45;

  /** So many in each client's transaction take over nine tenths of the limit. */
  private static final int FITTING_PARTICIPANT_COUNT = 29;

  private final CoordinatorFixture fixture = new CoordinatorFixture(1, Map.of());

  /** The participant count of each open transaction. */
  private final Map<TransactionClient, Integer> countsByClient = new LinkedHashMap<>();

  TransactionMemoryLimitTest() {
    fixture.machine.setMemoryBudget(new MemoryBudget(2_000_000, 2_000_000));
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();
  }

  @Test
  void commitsAllTransactionsThatTogetherExceedTheLimit() {
    startClients();
    for (int round = 0; round < CLIENT_COUNT * PARTICIPANT_COUNT; round++) {
      addParticipantToEach();
      for (TransactionClient client : List.copyOf(countsByClient.keySet())) {
        if (countsByClient.remove(client, PARTICIPANT_COUNT)) {
          assertThat(client.endTransaction(true)).isEqualTo(Errors.NONE);
        }
      }
    }

    assertThat(countsByClient.values()).isEmpty();
  }

  @Test
  void admitsAtOnceAllThatFitTheLimit() {
    startClients();
    for (int round = 0; round < FITTING_PARTICIPANT_COUNT; round++) {
      addParticipantToEach();
    }

    assertThat(countsByClient.values()).containsOnly(FITTING_PARTICIPANT_COUNT);
  }

  @Test
  void admitsAllThatFitTheLimitWhileTheQueueIsStalled() {
    TransactionClient burst = startClient("burst");
    startClients();
    for (int round = 0; round < FITTING_PARTICIPANT_COUNT - 3; round++) {
      addParticipantToEach();
    }
    for (int index = 0; index < 40; index++) {
      assertThat(burst.addGroup("group-" + index)).isEqualTo(Errors.NONE);
    }
    addParticipantToEach();
    assertThat(burst.endTransaction(true)).isEqualTo(Errors.NONE);
    fixture.runForMillis(1100);

    TransactionClient last = List.copyOf(countsByClient.keySet()).getLast();
    assertThat(countsByClient).containsEntry(last, FITTING_PARTICIPANT_COUNT - 3);
    assertThat(last.addGroup("another")).isEqualTo(Errors.NONE);
  }

  @Test
  void admitsFirstGroupOfTransactionBehindWaitingOnes() {
    fixture.createTopic("wide", 20);
    TransactionClient flushed = startClient("flushed");
    for (int index = 0; index < 20; index++) {
      assertThat(flushed.addPartitions("wide", index)).containsExactly(Errors.NONE);
    }
    startClients();
    for (int round = 0; round < 100; round++) {
      addParticipantToEach();
    }

    assertThat(flushed.addGroup()).isEqualTo(Errors.NONE);
    assertThat(flushed.addGroup("second")).isEqualTo(GroupMemory.EXHAUSTED);
  }

  /** The holder of the reserve must be able to send its offsets, or it cannot end. */
  @Test
  void admitsGrowthOfStoredGroupWhileTransactionsUseTheReserve() {
    long limitBytes = fixture.runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.GROUPS);
    long storedLimitBytes = limitBytes * 9 / 8;
    long groupBytes = limitBytes * 3 / 4;
    long openBytes = (storedLimitBytes - groupBytes) * 6 / 5;
    var memory = new GroupMemory(fixture.runtime, fixture.loop);
    memory.addUsage(groupBytes);
    memory.addTransactionUsage(openBytes, openBytes);

    assertThat(admitStoredGrowth(memory, limitBytes / 100)).isTrue();
    assertThat(admitStoredGrowth(memory, limitBytes / 20)).isFalse();
    memory.addTransactionUsage(-openBytes, -openBytes);
    assertThat(admitStoredGrowth(memory, storedLimitBytes - groupBytes)).isTrue();
    assertThat(admitStoredGrowth(memory, storedLimitBytes - groupBytes + 100)).isFalse();
  }

  @Test
  void commitsSmallTransactionWhileLargeOnesWait() {
    TransactionClient small = startClient("small");
    startClients();
    for (int round = 0; round < 100; round++) {
      addParticipantToEach();
    }

    assertThat(countsByClient.values()).allMatch(count -> count < 100);
    assertThat(small.addGroup()).isEqualTo(Errors.NONE);
    assertThat(small.endTransaction(true)).isEqualTo(Errors.NONE);
  }

  @Test
  void failsVerificationOfWaitingTransactionWithoutHoldingIt() {
    startClients();
    for (int round = 0; round < 100; round++) {
      addParticipantToEach();
    }
    TransactionClient waiting =
        Collections.min(countsByClient.entrySet(), Map.Entry.comparingByValue()).getKey();
    assertThat(waiting.addGroup()).isEqualTo(GroupMemory.EXHAUSTED);

    var commit = waiting.startOffsetCommit(1);
    fixture.runForMillis(200);
    assertThat(commit.isCompleted()).isTrue();
    assertThat(TransactionClient.waitForOffsetCommit(commit))
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void refusesTransactionThatAloneExceedsTheLimit() {
    fixture.createTopic("wide", 300);
    assertThat(startClient("small").addGroup()).isEqualTo(Errors.NONE);
    TransactionClient client = startClient("wide");
    int partitionCount = 0;
    Errors error;
    do {
      error = client.addPartitions("wide", partitionCount).getFirst();
    } while (error == Errors.NONE && ++partitionCount < 300);

    assertThat(error).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(partitionCount).isGreaterThan(210);
  }

  private static boolean admitStoredGrowth(GroupMemory memory, long growthBytes) {
    return memory.admitGrowth(
        "group", growthBytes, GroupMemory.Priority.STORED, 0, GroupCapacity.AVAILABLE);
  }

  private TransactionClient startClient(String transactionalId) {
    var client = new TransactionClient(fixture, transactionalId, /* usesVersion2= */ false);
    client.timeoutMillis = 60_000;
    assertThat(client.initProducer()).isEqualTo(Errors.NONE);
    return client;
  }

  private void startClients() {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      countsByClient.put(startClient("large-" + index), 0);
    }
  }

  private void addParticipantToEach() {
    countsByClient.replaceAll(
        (client, count) -> {
          Errors error = client.addGroup(count == 0 ? client.member.groupId : "group-" + count);
          assertThat(error).isIn(Errors.NONE, GroupMemory.EXHAUSTED);
          return error == Errors.NONE ? count + 1 : count;
        });
  }
}
