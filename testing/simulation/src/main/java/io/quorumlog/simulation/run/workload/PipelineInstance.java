package io.quorumlog.simulation.run.workload;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.harness.check.TransactionLedger;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.TransactionRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * One process of an exactly-once pipeline. Like a stock client, it repeats a request until the
 * answer is final, and stops for good when it is fenced. No other final error is expected.
 */
final class PipelineInstance {
  /** The last one is the answer below the feature level with transactions. */
  private static final Set<Errors> FATAL_ERRORS =
      Set.of(
          Errors.PRODUCER_FENCED,
          Errors.INVALID_PRODUCER_EPOCH,
          Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);

  private final TransactionTopic topic;
  private final Simulator simulator;
  private final String pipeline;
  private final String groupId;
  private final int instanceNumber;
  private final RandomGenerator random;
  private final TransactionRequests requests;
  private final int timeoutMillis;
  private final Map<TopicPartition, Integer> sequences = new HashMap<>();

  /** The brokers that requests went to last, by transactional id, group id or partition. */
  private final Map<Object, Integer> brokerIdsByKey = new HashMap<>();

  private ProducerIdentity producer = ProducerIdentity.NONE;

  /** The next input offset, or -1 if it must be read from the group. */
  private long inputOffset = -1;

  private int transactionCount;
  private boolean hasFailed;

  PipelineInstance(
      TransactionTopic topic, String pipeline, int instanceNumber, RandomGenerator random) {
    this.topic = topic;
    this.pipeline = pipeline;
    this.instanceNumber = instanceNumber;
    this.random = random;
    simulator = topic.cluster.getSimulator();
    groupId = TransactionTopic.getGroupId(pipeline);
    requests =
        new TransactionRequests(
            topic.cluster.createClient(Duration.ofMillis(random.nextInt(300, 2500))),
            pipeline,
            random.nextBoolean());
    timeoutMillis = TransactionTopic.MAX_TRANSACTION_TIMEOUT_MILLIS / random.nextInt(1, 4);
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Reports NONE if the transaction has been committed or aborted as intended. */
  void runTransaction(Consumer<Errors> callback) {
    new Attempt(callback).start();
  }

  private final class Attempt {
    private final Consumer<Errors> callback;
    private final String name = "%s/%d/%d".formatted(pipeline, instanceNumber, ++transactionCount);
    private final List<String> values = new ArrayList<>();
    private final Set<TopicPartition> addedPartitions = new HashSet<>();
    private TransactionLedger.Outcome outcome = TransactionLedger.Outcome.ABORTED;
    private long processedOffset;
    private long commitNanos;

    Attempt(Consumer<Errors> callback) {
      this.callback = callback;
    }

    void start() {
      if (producer.equals(ProducerIdentity.NONE)) {
        long sendNanos = simulator.getNanos();
        initProducer(
            () -> {
              topic.ledger.addStart(
                  new TransactionLedger.Start(
                      pipeline, instanceNumber, sendNanos, simulator.getNanos()));
              start();
            });
      } else if (inputOffset < 0) {
        this.<Long>send(
            groupId,
            (brokerId, reply) ->
                requests.readStableOffset(brokerId, groupId, topic.partitions.getFirst(), reply),
            offset -> {
              inputOffset = Math.max(0, offset);
              start();
            });
      } else {
        processedOffset = inputOffset;
        writeValues(random.nextInt(1, 4));
      }
    }

    private void initProducer(Runnable next) {
      this.<ProducerIdentity>send(
          pipeline,
          (brokerId, reply) -> requests.initProducer(brokerId, producer, timeoutMillis, reply),
          identity -> {
            setProducer(identity);
            next.run();
          });
    }

    private void writeValues(int remainingCount) {
      if (remainingCount == 0) {
        commitOffset();
        return;
      }
      TopicPartition partition = topic.partitions.get(random.nextInt(topic.partitions.size()));
      if (requests.usesVersion2() || !addedPartitions.add(partition)) {
        writeValue(partition, remainingCount);
      } else {
        this.<Boolean>send(
            pipeline,
            (brokerId, reply) -> requests.addPartition(brokerId, producer, partition, reply),
            _ -> writeValue(partition, remainingCount));
      }
    }

    private void writeValue(TopicPartition partition, int remainingCount) {
      String value = name + "/" + values.size();
      values.add(value);
      int sequence = sequences.merge(partition, 1, Integer::sum) - 1;
      BiConsumer<Integer, Consumer<Outcome<Long>>> request =
          (brokerId, reply) ->
              requests.produceValue(brokerId, producer, partition, sequence, value, reply);
      if (random.nextInt(12) != 0) {
        send(partition, request, _ -> writeValues(remainingCount - 1));
        return;
      }
      // The batch races with its abort marker, as after a delivery timeout. A new epoch resets the
      // sequences.
      request.accept(findBrokerId(partition), _ -> {});
      simulator.schedule(
          Duration.ofNanos(random.nextInt(5_000_000)),
          () ->
              endTransaction(
                  false,
                  requests.usesVersion2()
                      ? () -> finish(Errors.NONE)
                      : () -> initProducer(() -> finish(Errors.NONE))));
    }

    private void commitOffset() {
      Runnable commit =
          () ->
              this.<Boolean>send(
                  groupId,
                  (brokerId, reply) ->
                      requests.commitOffset(
                          brokerId,
                          producer,
                          groupId,
                          topic.partitions.getFirst(),
                          processedOffset + 1,
                          reply),
                  _ -> decideOutcome());
      if (requests.usesVersion2()) {
        commit.run();
      } else {
        this.<Boolean>send(
            pipeline,
            (brokerId, reply) -> requests.addGroup(brokerId, producer, groupId, reply),
            _ -> commit.run());
      }
    }

    private void decideOutcome() {
      int choice = random.nextInt(40);
      if (choice < 8) {
        endTransaction(false, () -> finish(Errors.NONE));
      } else if (choice < 10) {
        crashInstance();
      } else {
        // A pause can let the commit race with the transaction's timeout.
        simulator.schedule(
            Duration.ofMillis(choice == 10 ? random.nextInt(timeoutMillis / 2, timeoutMillis) : 0),
            () -> {
              outcome = TransactionLedger.Outcome.UNKNOWN;
              commitNanos = simulator.getNanos();
              int coordinatorId = topic.cluster.getCoordinatorId(pipeline);
              if (coordinatorId > 0 && topic.interceptCommit(coordinatorId)) {
                requests.endTransaction(coordinatorId, producer, true, _ -> {});
                crashInstance();
                return;
              }
              endTransaction(
                  true,
                  () -> {
                    outcome = TransactionLedger.Outcome.COMMITTED;
                    finish(Errors.NONE);
                  });
            });
      }
    }

    private void crashInstance() {
      hasFailed = true;
      finish(Errors.NETWORK_EXCEPTION);
    }

    private void endTransaction(boolean isCommit, Runnable next) {
      this.<ProducerIdentity>send(
          pipeline,
          (brokerId, reply) -> requests.endTransaction(brokerId, producer, isCommit, reply),
          identity -> {
            setProducer(identity);
            inputOffset = isCommit && random.nextInt(4) != 0 ? processedOffset + 1 : -1;
            next.run();
          });
    }

    private void finish(Errors error) {
      if (!values.isEmpty()) {
        topic.ledger.addTransaction(
            new TransactionLedger.Transaction(
                pipeline, instanceNumber, processedOffset, values, commitNanos, outcome));
      }
      callback.accept(error);
    }

    private <T> void send(
        Object key, BiConsumer<Integer, Consumer<Outcome<T>>> request, Consumer<T> next) {
      request.accept(
          findBrokerId(key),
          answer -> {
            Errors error = answer.error();
            if (answer.isSuccess()) {
              next.accept(answer.getResult());
            } else if (FATAL_ERRORS.contains(error)) {
              hasFailed = true;
              finish(error);
            } else if (error.exception() instanceof RetriableException) {
              if (random.nextInt(3) != 0) {
                brokerIdsByKey.remove(key);
              }
              simulator.schedule(
                  Duration.ofMillis(random.nextInt(100)), () -> send(key, request, next));
            } else {
              throw simulator.createFailure(
                  "transaction %s of %s got %s for %s".formatted(name, producer, error, key), null);
            }
          });
    }
  }

  private void setProducer(ProducerIdentity identity) {
    if (!identity.equals(producer)) {
      producer = identity;
      sequences.clear();
    }
  }

  /** Stays with a broker until it fails, so that deposed leaders get requests. */
  private int findBrokerId(Object key) {
    int brokerId =
        brokerIdsByKey.computeIfAbsent(
            key,
            _ ->
                key instanceof TopicPartition partition
                    ? topic.cluster.getLeaderId(partition)
                    : topic.cluster.getCoordinatorId((String) key));
    return brokerId > 0 && random.nextInt(30) != 0 ? brokerId : topic.cluster.drawBrokerId(random);
  }
}
