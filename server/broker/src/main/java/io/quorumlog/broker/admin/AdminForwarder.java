package io.quorumlog.broker.admin;

import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminResponse;
import io.quorumlog.protocol.admin.MutationQuota;
import io.quorumlog.protocol.admin.TopicResult;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SliceScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Forwards requests to the active controller, and waits for current metadata. */
final class AdminForwarder {
  /** Selects {@link AdminSettings#REQUEST_TIMEOUT}, as does any timeout below 1 from a client. */
  static final int DEFAULT_TIMEOUT = 0;

  /** Leaves room in an internal frame, and for the records that the request yields. */
  private static final int MAX_REQUEST_BYTES = 8 << 20;

  /**
   * Every node applies a batch in one task of its event loop, and a broker whose loop stalls is
   * fenced. A request is therefore forwarded in slices of about this many partitions, one at a
   * time. A topic is never split.
   */
  private static final int SLICE_PARTITION_COUNT = 2_000;

  private static final int SLICE_TOPIC_COUNT = 200;

  /** The controller holds several copies of a slice while it decides. */
  private static final int SLICE_BYTES = 1 << 20;

  private static final TopicResult TIMED_OUT =
      TopicResult.createFailure(
          Errors.REQUEST_TIMED_OUT,
          "No active controller answered within the timeout. The change may still take effect.");

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final SliceScheduler slices;
  private final MetadataView view;
  private final ControllerSession session;
  private final long defaultTimeoutNanos;
  private final long metadataWaitNanos;

  /**
   * Converts the items of a client's request.
   *
   * @param itemConverter returns the forwarded form of an item, or null if the item needs no
   *     change; or throws the {@link ApiException} that refuses it
   * @param partitionCounter estimates how many partitions a forwarded item affects
   */
  record Translation<T, F>(
      List<T> items,
      Function<T, @Nullable F> itemConverter,
      ToIntFunction<F> partitionCounter,
      Function<List<F>, AdminRequest> requestFactory) {}

  AdminForwarder(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      MetadataView view,
      ControllerSession session) {
    this.runtime = runtime;
    this.loop = loop;
    slices = new SliceScheduler(loop);
    this.view = view;
    this.session = session;
    defaultTimeoutNanos = settings.get(AdminSettings.REQUEST_TIMEOUT).toNanos();
    metadataWaitNanos = settings.get(AdminSettings.METADATA_WAIT).toNanos();
  }

  /** Waits briefly, and reports whether the local image includes all earlier changes. */
  void waitForCurrentMetadata(Consumer<Boolean> callback) {
    session.waitForCurrentMetadata(
        metadataWaitNanos,
        current -> {
          if (!current) {
            runtime.countEvent("admin.answered_from_unconfirmed_metadata");
          }
          callback.accept(current);
        });
  }

  /** Like {@link #waitForCurrentMetadata(Consumer)}, for a callback that serves one request. */
  void waitForCurrentMetadata(RequestContext context, Consumer<Boolean> callback) {
    waitForCurrentMetadata(
        context.containFailures(
            current -> {
              // The admin client prefers an open connection, and an operator's command needs a
              // broker that reaches the controllers.
              if (!current
                  && context
                      .getClientId()
                      .equals(AdminRequest.ReassignPartitions.PLANNER_CLIENT_ID)) {
                context.closeAfterResponse("no controller has confirmed this broker's metadata");
              }
              callback.accept(current);
            }));
  }

  /** Forwards the items that convert, and reports one result for every item, in order. */
  <T, F> void forwardItems(
      RequestContext context,
      Translation<T, F> translation,
      int timeoutMillis,
      Consumer<List<ItemResult<T>>> callback) {
    sendItems(context, translation, computeDeadline(timeoutMillis), callback);
  }

  /**
   * Like {@link #forwardItems}, but converts the items only once the local image is current, so
   * that {@link #getTopic} resolves each name to the id that it has now. A request by id can be
   * repeated without affecting a later topic of the same name.
   */
  <T, F> void resolveAndForwardItems(
      RequestContext context,
      Translation<T, F> translation,
      int timeoutMillis,
      Consumer<List<ItemResult<T>>> callback) {
    long deadlineNanos = computeDeadline(timeoutMillis);
    synchronize(
        context,
        translation.items,
        deadlineNanos,
        callback,
        () -> sendItems(context, translation, deadlineNanos, callback));
  }

  /**
   * Like {@link #resolveAndForwardItems}, for items whose conversion is too slow for the event
   * loop.
   *
   * @param translationFactory runs on {@code worker} with a current image. Its result's converter
   *     only looks up what it has prepared.
   * @param preparedBytes returns the heap that the factory has filled beyond the request's own
   */
  <T, F> void prepareAndForwardItems(
      RequestContext context,
      ResponseWorker worker,
      List<T> items,
      Function<ClusterImage, Translation<T, F>> translationFactory,
      LongSupplier preparedBytes,
      Consumer<List<ItemResult<T>>> callback) {
    long deadlineNanos = computeDeadline(DEFAULT_TIMEOUT);
    synchronize(
        context,
        items,
        deadlineNanos,
        callback,
        () -> {
          ClusterImage image = view.getImage();
          worker.submitTask(
              context,
              () -> translationFactory.apply(image),
              translation -> {
                if (context.chargeMemory(preparedBytes.getAsLong())) {
                  sendItems(context, translation, deadlineNanos, callback);
                }
              });
        });
  }

  /** Runs {@code action} once the local image is current, or reports a timeout for each item. */
  private <T> void synchronize(
      RequestContext context,
      List<T> items,
      long deadlineNanos,
      Consumer<List<ItemResult<T>>> onTimeout,
      Runnable action) {
    runWithCurrentMetadata(
        context, deadlineNanos, () -> onTimeout.accept(createTimeouts(items)), action);
  }

  static <T> List<ItemResult<T>> createTimeouts(List<T> items) {
    return items.stream().map(item -> new ItemResult<>(item, TIMED_OUT)).toList();
  }

  /**
   * Runs {@code action} once the local image is current, or {@code onTimeout} at {@code
   * deadlineNanos}. A disconnect counts as a timeout: the client may have repeated the request at
   * another broker long ago, and a name in it may belong to another topic by now.
   */
  void runWithCurrentMetadata(
      RequestContext context, long deadlineNanos, Runnable onTimeout, Runnable action) {
    Consumer<Boolean> completion =
        context.failWaitAtDisconnect(
            isCurrent -> {
              if (!context.isConnected()) {
                runtime.countEvent("admin.abandoned_request_dropped");
                onTimeout.run();
              } else if (!isCurrent) {
                runtime.countEvent("admin.request_timed_out");
                onTimeout.run();
              } else {
                action.run();
              }
            });
    session.sendAdminRequest(
        AdminRequest.CODEC.encodeToBytes(new AdminRequest.Synchronize()),
        getRemainingNanos(deadlineNanos),
        response -> completion.accept(response != null));
  }

  /** Returns 0 for a topic that the local image lacks. */
  int getPartitionCount(UUID topicId) {
    TopicImage topic = view.getImage().getTopic(topicId);
    return topic == null ? 0 : topic.getPartitionCount();
  }

  /** Returns a topic of the local image, or throws the exception for an unknown name. */
  TopicImage getTopic(String name) {
    return getTopic(view.getImage(), name);
  }

  static TopicImage getTopic(ClusterImage image, String name) {
    TopicImage topic = image.getTopic(name);
    if (topic == null) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception(
          "Topic '%s' does not exist.".formatted(name));
    }
    return topic;
  }

  /** Returns a topic of the local image, or throws the exception for an unknown id. */
  TopicImage getTopic(UUID topicId) {
    TopicImage topic = view.getImage().getTopic(topicId);
    if (topic == null) {
      throw Errors.UNKNOWN_TOPIC_ID.exception(
          "No topic has the id %s.".formatted(KafkaUuids.convertToKafka(topicId)));
    }
    return topic;
  }

  <T, F> void sendItems(
      RequestContext context,
      Translation<T, F> translation,
      long deadlineNanos,
      Consumer<List<ItemResult<T>>> callback) {
    List<ItemResult<T>> results = new ArrayList<>(translation.items.size());
    List<F> forwardedItems = new ArrayList<>();
    List<Integer> forwardedIndexes = new ArrayList<>();
    Consumer<List<TopicResult>> completion =
        forwardedResults -> {
          for (int index = 0; index < forwardedIndexes.size(); index++) {
            int itemIndex = forwardedIndexes.get(index);
            results.set(
                itemIndex,
                new ItemResult<>(translation.items.get(itemIndex), forwardedResults.get(index)));
          }
          callback.accept(results);
        };
    slices.<T>processItemsUntilFailure(
        context::runContained,
        translation.items,
        item -> {
          TopicResult result = TopicResult.SUCCESS;
          try {
            F forwarded = translation.itemConverter.apply(item);
            if (forwarded != null) {
              forwardedItems.add(forwarded);
              forwardedIndexes.add(results.size());
            }
          } catch (ApiException e) {
            result = TopicResult.createFailure(e);
          }
          results.add(new ItemResult<>(item, result));
          return 1;
        },
        () ->
            sendSlices(
                context,
                translation,
                forwardedItems,
                new ArrayList<>(),
                deadlineNanos,
                completion));
  }

  /** Forwards the items after those that {@code results} already covers. */
  private <F> void sendSlices(
      RequestContext context,
      Translation<?, F> translation,
      List<F> items,
      List<TopicResult> results,
      long deadlineNanos,
      Consumer<List<TopicResult>> callback) {
    if (results.size() == items.size() || loop.getNanos() >= deadlineNanos) {
      results.addAll(Collections.nCopies(items.size() - results.size(), TIMED_OUT));
      callback.accept(results);
      return;
    }
    int endIndex = results.size();
    int maxEndIndex = Math.min(items.size(), endIndex + SLICE_TOPIC_COUNT);
    for (long partitionCount = 0; endIndex < maxEndIndex; endIndex++) {
      partitionCount += Math.max(0, translation.partitionCounter.applyAsInt(items.get(endIndex)));
      if (partitionCount > SLICE_PARTITION_COUNT && endIndex > results.size()) {
        break;
      }
    }
    List<F> slice = items.subList(results.size(), endIndex);
    while (slice.size() > 1
        && AdminRequest.CODEC.encodeToBytes(translation.requestFactory.apply(slice)).length
            > SLICE_BYTES) {
      slice = slice.subList(0, slice.size() / 2);
    }
    AdminRequest request = translation.requestFactory.apply(slice);
    var audit = new AdminRequestAudit(context, view.getImage());
    sendRequest(
        context,
        request,
        slice.size(),
        getRemainingNanos(deadlineNanos),
        context.containFailures(
            sliceResults -> {
              audit.logResults(request, sliceResults);
              results.addAll(sliceResults);
              sendSlices(context, translation, items, results, deadlineNanos, callback);
            }));
  }

  private void sendRequest(
      RequestContext context,
      AdminRequest request,
      int itemCount,
      long timeoutNanos,
      Consumer<List<TopicResult>> callback) {
    byte[] bytes = AdminRequest.CODEC.encodeToBytes(request);
    if (bytes.length > MAX_REQUEST_BYTES) {
      callback.accept(
          Collections.nCopies(
              itemCount,
              TopicResult.createFailure(
                  Errors.POLICY_VIOLATION,
                  "The request has %d bytes, and the limit is %d: split it."
                      .formatted(bytes.length, MAX_REQUEST_BYTES))));
    } else {
      session.sendAdminRequest(
          bytes,
          timeoutNanos,
          response -> {
            if (response == null) {
              runtime.countEvent("admin.request_timed_out");
              callback.accept(Collections.nCopies(itemCount, TIMED_OUT));
              return;
            }
            AdminResponse decoded = AdminResponse.CODEC.decodeFromBytes(response);
            if (decoded.throttleMillis() > 0) {
              runtime.countEvent("security.mutation_throttled");
              context.throttleConnection(decoded.throttleMillis());
              MutationQuota quota = request.quota();
              if (quota != null && quota.mode() == MutationQuota.Mode.PERMISSIVE) {
                context
                    .getSession()
                    .recordMutationThrottle(context.getClientId(), decoded.throttleMillis());
              }
            }
            callback.accept(decoded.results());
          });
    }
  }

  long computeDeadline(int timeoutMillis) {
    return loop.getNanos()
        + (timeoutMillis <= DEFAULT_TIMEOUT
            ? defaultTimeoutNanos
            : TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
  }

  private long getRemainingNanos(long deadlineNanos) {
    return Math.max(1, deadlineNanos - loop.getNanos());
  }
}
