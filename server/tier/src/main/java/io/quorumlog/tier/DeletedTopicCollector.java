package io.quorumlog.tier;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.TopicDeletions;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the objects of deleted topics, on the active broker with the lowest id. It needs a
 * committed deletion: a topic that is merely unknown may have been lost with the metadata.
 */
final class DeletedTopicCollector {
  private static final Logger LOG = LoggerFactory.getLogger(DeletedTopicCollector.class);

  /** Leaves most of the running requests to consumers. */
  private static final int MAX_RUNNING_DELETION_COUNT = 16;

  private final TierEnvironment environment;
  private final EventLoop loop;
  private final StoreClient client;
  private final StoreOwnership ownership;

  /** Deletions that the image may drop from its bounded list before a pass has succeeded. */
  private final Set<UUID> pendingTopicIds = new HashSet<>();

  /** Until then, an upload that a leader began before a deletion may still arrive. */
  private long settledNanos;

  private long nextPassNanos;
  private int unknownTopicCount;

  DeletedTopicCollector(TierEnvironment environment, StoreClient client, StoreOwnership ownership) {
    this.environment = environment;
    this.loop = environment.loop();
    this.client = client;
    this.ownership = ownership;
    environment.metadata().addListener(this::handleDelta);
  }

  int getUnknownTopicCount() {
    return unknownTopicCount;
  }

  void scheduleCheck() {
    loop.schedule(
        environment.settings().get(TierSettings.TASK_INTERVAL).toNanos(), this::startPassIfDue);
  }

  private void handleDelta(MetadataDelta delta) {
    if (delta.deletedTopicIds().isEmpty() || !environment.isCollector()) {
      return;
    }
    // The difference to a snapshot of recovered metadata may lack topics that were not deleted.
    listRecordedDeletions(delta.image()).forEach(pendingTopicIds::add);
    nextPassNanos = 0;
    settledNanos =
        loop.getNanos() + 2 * environment.settings().get(TierSettings.REQUEST_TIMEOUT).toNanos();
  }

  private void startPassIfDue() {
    long startNanos = loop.getNanos();
    if (!environment.isCollector()) {
      nextPassNanos = 0;
      unknownTopicCount = 0;
    }
    if (startNanos < nextPassNanos || (!environment.isCollector() && pendingTopicIds.isEmpty())) {
      scheduleCheck();
      return;
    }
    nextPassNanos =
        startNanos < settledNanos
            ? settledNanos
            : startNanos + environment.settings().get(TierSettings.LISTING_INTERVAL).toNanos();
    Consumer<Boolean> onComplete =
        isSuccess -> {
          if (!isSuccess) {
            nextPassNanos = 0;
          } else if (startNanos >= settledNanos) {
            pendingTopicIds.clear();
          }
          scheduleCheck();
        };
    client.listDirectory(
        client.getClusterPrefix(),
        directories -> {
          if (directories == null) {
            onComplete.accept(false);
          } else {
            deleteTopics(selectDeletedTopics(directories), null, onComplete);
          }
        });
  }

  private Queue<String> selectDeletedTopics(List<String> directories) {
    ClusterImage image = environment.metadata().getImage();
    Set<String> deleted =
        Stream.concat(pendingTopicIds.stream(), listRecordedDeletions(image))
            .filter(topicId -> image.getTopic(topicId) == null)
            .map(StoreClient::formatDirectory)
            .collect(Collectors.toSet());
    List<String> unknown =
        directories.stream()
            .filter(name -> !deleted.contains(name))
            .filter(
                name -> {
                  UUID topicId = StoreClient.parseDirectory(name);
                  return topicId != null && image.getTopic(topicId) == null;
                })
            .toList();
    if (unknown.size() > unknownTopicCount) {
      LOG.warn(
          "The object store has {} topics that neither exist nor are known to be deleted, such as {}{}. They are kept",
          unknown.size(),
          client.getClusterPrefix(),
          unknown.getFirst());
    }
    unknownTopicCount = unknown.size();
    return directories.stream()
        .filter(deleted::contains)
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  private static Stream<UUID> listRecordedDeletions(ClusterImage image) {
    return image.getTopicDeletions().deletions().stream()
        .map(TopicDeletions.Deletion::topicId)
        .filter(Objects::nonNull);
  }

  /** {@code token} continues the listing of the first directory. */
  private void deleteTopics(
      Queue<String> directories, @Nullable String token, Consumer<Boolean> onComplete) {
    if (directories.isEmpty()) {
      onComplete.accept(true);
      return;
    }
    String prefix = client.getClusterPrefix() + directories.element();
    client.listPage(
        prefix,
        /* groupsDirectories= */ false,
        token,
        page -> {
          if (page == null || !ownership.mayDelete()) {
            onComplete.accept(false);
            return;
          }
          if (page.nextToken() == null) {
            environment.runtime().countEvent("tier.topic_collected");
            directories.remove();
          }
          deleteNames(
              prefix,
              page.names(),
              () -> deleteTopics(directories, page.nextToken(), onComplete),
              () -> onComplete.accept(false));
        });
  }

  private void deleteNames(
      String prefix, List<String> names, Runnable onSuccess, Runnable onFailure) {
    if (names.isEmpty()) {
      onSuccess.run();
      return;
    }
    if (!ownership.mayDelete()) {
      onFailure.run();
      return;
    }
    int count = Math.min(names.size(), MAX_RUNNING_DELETION_COUNT);
    client.deleteObjects(
        prefix,
        names.subList(0, count),
        areDeleted -> {
          if (areDeleted) {
            deleteNames(prefix, names.subList(count, names.size()), onSuccess, onFailure);
          } else {
            onFailure.run();
          }
        });
  }
}
