package io.quorumlog.broker.offsets;

import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task for each partition of a request on that partition's leader, and sends the response
 * when all have ended.
 *
 * <p>Tasks fill in their part of the response, which exists from the start. A part that the timeout
 * finds unfinished reports REQUEST_TIMED_OUT.
 */
final class PartitionTasks extends Deadlines.Entry {

  /**
   * Bounds the tasks that start or complete in one iteration of the event loop, which serves other
   * clients in between.
   */
  private static final int MAX_RUNNING_TASK_COUNT = 1024;

  /** Work on one leader. */
  interface Task {
    /** Calls {@code onComplete} exactly once, with the partition's error code. */
    void runOnLeader(Replica leader, Consumer<Errors> onComplete);
  }

  private record TargetKey(String topicName, int partitionIndex) implements Comparable<TargetKey> {
    private static final Comparator<TargetKey> ORDER =
        Comparator.comparing(TargetKey::topicName).thenComparingInt(TargetKey::partitionIndex);

    /** Keeps a hash table's search among colliding keys logarithmic. */
    @Override
    public int compareTo(TargetKey other) {
      return ORDER.compare(this, other);
    }
  }

  private record Item(
      TargetKey target, int expectedLeaderEpoch, Consumer<Short> errorCodeSetter, Task task) {}

  private final EventLoop loop;
  private final LeaderLookup leaders;
  private final RequestContext context;
  private final ResponseWorker worker;
  private final Access access;
  private final ApiMessage response;
  private final @Nullable AclOperation operation;
  private final List<Item> items = new ArrayList<>();
  private final Set<TargetKey> targets = new HashSet<>();
  private final ClusterImage initialImage;
  private boolean includesUnconfirmedLeaders;
  private boolean aheadOfImage;
  private boolean metadataCurrent;
  private long entryCount;
  private int startedCount;
  private int completedCount;
  private boolean startScheduled;
  private boolean finished;

  /** The client needs the right to {@code operation} on each topic, unless that is null. */
  PartitionTasks(
      EventLoop loop,
      LeaderLookup leaders,
      ResponseWorker worker,
      RequestContext context,
      @Nullable AclOperation operation,
      ApiMessage response) {
    this.loop = loop;
    this.operation = operation;
    this.leaders = leaders;
    this.worker = worker;
    this.context = context;
    access = context.getAccess();
    initialImage = leaders.getImage();
    this.response = response;
  }

  /** Lets the tasks run on {@linkplain Replica#isUnconfirmedLeader unconfirmed leaders} too. */
  void includeUnconfirmedLeaders() {
    includesUnconfirmedLeaders = true;
  }

  /**
   * Adds a task. A repeated partition is refused, so the work of a request is bounded by the number
   * of local leaders.
   */
  void addTask(
      String topicName,
      int partitionIndex,
      int expectedLeaderEpoch,
      Consumer<Short> errorCodeSetter,
      Task task) {
    TargetKey target = new TargetKey(topicName, partitionIndex);
    if (operation != null && !access.isAllowedOnTopic(operation, topicName)) {
      errorCodeSetter.accept(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    } else if (targets.add(target)) {
      errorCodeSetter.accept(Errors.REQUEST_TIMED_OUT.code());
      items.add(new Item(target, expectedLeaderEpoch, errorCodeSetter, task));
      aheadOfImage |=
          LeaderLookup.isAheadOfImage(
              initialImage.getTopic(topicName), partitionIndex, expectedLeaderEpoch);
    } else {
      errorCodeSetter.accept(Errors.INVALID_REQUEST.code());
    }
  }

  /**
   * Runs {@code preparation}, and then starts the tasks.
   *
   * @param entryCount the request's topics and partitions
   * @param preparation calls {@link #addTask} and builds the response. It runs on the worker if the
   *     request is large.
   */
  void start(long entryCount, Runnable preparation, Deadlines deadlines, int timeoutMillis) {
    this.entryCount = entryCount;
    worker.runSizedTask(
        context,
        entryCount,
        () -> {
          preparation.run();
          return this;
        },
        _ -> startWithCurrentMetadata(deadlines, timeoutMillis));
  }

  /** Waits for the metadata to catch up if the client knows more than this broker. */
  private void startWithCurrentMetadata(Deadlines deadlines, int timeoutMillis) {
    deadlines.startTimeout(this, timeoutMillis);
    if (aheadOfImage) {
      leaders.waitForCurrentMetadata(
          isCurrent -> {
            metadataCurrent = isCurrent;
            startTasks();
          });
    } else {
      startTasks();
    }
  }

  /**
   * Runs {@code action} if the followers confirm that {@code leader} leads with a current high
   * watermark, and reports a retriable error otherwise.
   */
  void runIfConfirmed(Replica leader, Consumer<Errors> onComplete, Runnable action) {
    runIfLeading(
        leader,
        onComplete,
        () -> {
          if (leader.isHighWatermarkCurrent()) {
            action.run();
          } else {
            onComplete.accept(Errors.NOT_LEADER_OR_FOLLOWER);
          }
        });
  }

  /** Like {@link #runIfConfirmed}, for an action that does not depend on the high watermark. */
  void runIfLeading(Replica leader, Consumer<Errors> onComplete, Runnable action) {
    leader.confirmLeaderEpoch(
        context.containFailures(
            confirmed -> {
              if (confirmed && leader.isLeader()) {
                action.run();
              } else {
                onComplete.accept(Errors.NOT_LEADER_OR_FOLLOWER);
              }
            }));
  }

  @Override
  protected void handleTimeout() {
    sendResponse();
  }

  private void startTasks() {
    startScheduled = false;
    context.runContained(this::runNextTasks);
  }

  private void runNextTasks() {
    int endIndex = Math.min(items.size(), completedCount + MAX_RUNNING_TASK_COUNT);
    while (startedCount < endIndex) {
      runTask(items.get(startedCount++));
    }
    if (startedCount == items.size()) {
      // A leader confirms in the order of the requests.
      context.allowPipelining();
    }
    if (items.isEmpty()) {
      sendResponse();
    }
  }

  private void runTask(Item item) {
    TopicImage topic = findTopic(item);
    int partitionIndex = item.target().partitionIndex();
    Consumer<Errors> onComplete =
        error -> {
          item.errorCodeSetter().accept(error.code());
          countCompletion();
        };
    Replica leader = leaders.findLeader(topic, partitionIndex, item.expectedLeaderEpoch());
    if (leader == null && includesUnconfirmedLeaders) {
      leader = leaders.findUnconfirmedLeader(topic, partitionIndex, item.expectedLeaderEpoch());
    }
    if (leader == null) {
      onComplete.accept(
          LeaderLookup.explainMissingLeader(
              topic, partitionIndex, item.expectedLeaderEpoch(), metadataCurrent));
    } else {
      item.task().runOnLeader(leader, onComplete);
    }
  }

  private @Nullable TopicImage findTopic(Item item) {
    return leaders.getImage().getTopic(item.target().topicName());
  }

  private void countCompletion() {
    if (++completedCount == items.size()) {
      sendResponse();
    } else if (startedCount < items.size() && !startScheduled) {
      startScheduled = true;
      loop.execute(this::startTasks);
    }
  }

  private void sendResponse() {
    if (!finished) {
      finished = true;
      cancelTimeout();
      // After a timeout, tasks still write to the response, so no other thread may read it.
      context.runContained(
          () ->
              worker.sendSizedResponse(
                  context, completedCount == items.size() ? entryCount : 0, () -> response));
    }
  }
}
