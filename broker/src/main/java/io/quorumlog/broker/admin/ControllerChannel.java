package io.quorumlog.broker.admin;

import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminResponse;
import io.quorumlog.protocol.admin.TopicResult;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Forwards requests to the active controller, and waits for current metadata. */
final class ControllerChannel {
  /** Selects {@link AdminSettings#REQUEST_TIMEOUT}, as does any timeout below 1 from a client. */
  static final int DEFAULT_TIMEOUT = 0;

  /** Leaves room in an internal frame, and for the records that the request yields. */
  private static final int MAX_REQUEST_BYTES = 8 << 20;

  private static final TopicResult TIMED_OUT =
      TopicResult.createFailure(
          Errors.REQUEST_TIMED_OUT,
          "No active controller answered within the timeout. The change may still take effect.");

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final MetadataView view;
  private final ControllerSession session;
  private final long defaultTimeoutNanos;
  private final long metadataWaitNanos;

  /**
   * Converts the items of a client's request.
   *
   * @param itemConverter returns the forwarded form of an item, or null if the item needs no
   *     change; or throws the {@link ApiException} that refuses it
   */
  record Translation<T, F>(
      List<T> items,
      Function<T, @Nullable F> itemConverter,
      Function<List<F>, AdminRequest> requestFactory) {}

  ControllerChannel(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      MetadataView view,
      ControllerSession session) {
    this.runtime = runtime;
    this.loop = loop;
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

  /** Forwards the items that convert, and reports one result for every item, in order. */
  <T, F> void forwardItems(
      Translation<T, F> translation, int timeoutMillis, Consumer<List<TopicResult>> callback) {
    sendItems(translation, convertTimeout(timeoutMillis), callback);
  }

  /**
   * Like {@link #forwardItems}, but converts the items only once the local image is current, so
   * that {@link #getTopic} resolves each name to the id that it has now. A request by id can be
   * repeated without affecting a later topic of the same name.
   */
  <T, F> void resolveAndForwardItems(
      Translation<T, F> translation, int timeoutMillis, Consumer<List<TopicResult>> callback) {
    long timeoutNanos = convertTimeout(timeoutMillis);
    long deadlineNanos = loop.getNanos() + timeoutNanos;
    session.sendAdminRequest(
        AdminRequest.CODEC.encodeToBytes(new AdminRequest.Synchronize()),
        timeoutNanos,
        response -> {
          if (response == null) {
            runtime.countEvent("admin.request_timed_out");
            callback.accept(Collections.nCopies(translation.items.size(), TIMED_OUT));
          } else {
            sendItems(translation, Math.max(1, deadlineNanos - loop.getNanos()), callback);
          }
        });
  }

  /** Returns a topic of the local image, or throws the exception for an unknown name. */
  TopicImage getTopic(String name) {
    TopicImage topic = view.getImage().getTopic(name);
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

  private <T, F> void sendItems(
      Translation<T, F> translation, long timeoutNanos, Consumer<List<TopicResult>> callback) {
    List<TopicResult> results =
        new ArrayList<>(Collections.nCopies(translation.items.size(), TopicResult.SUCCESS));
    List<F> forwardedItems = new ArrayList<>();
    List<Integer> forwardedIndexes = new ArrayList<>();
    for (int index = 0; index < results.size(); index++) {
      try {
        F item = translation.itemConverter.apply(translation.items.get(index));
        if (item != null) {
          forwardedItems.add(item);
          forwardedIndexes.add(index);
        }
      } catch (ApiException e) {
        results.set(index, TopicResult.createFailure(e));
      }
    }
    sendRequest(
        translation.requestFactory.apply(forwardedItems),
        forwardedItems.size(),
        timeoutNanos,
        forwardedResults -> {
          for (int index = 0; index < forwardedIndexes.size(); index++) {
            results.set(forwardedIndexes.get(index), forwardedResults.get(index));
          }
          callback.accept(results);
        });
  }

  private void sendRequest(
      AdminRequest request,
      int itemCount,
      long timeoutNanos,
      Consumer<List<TopicResult>> callback) {
    byte[] bytes = AdminRequest.CODEC.encodeToBytes(request);
    if (itemCount == 0) {
      callback.accept(List.of());
    } else if (bytes.length > MAX_REQUEST_BYTES) {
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
            }
            callback.accept(
                response == null
                    ? Collections.nCopies(itemCount, TIMED_OUT)
                    : AdminResponse.CODEC.decodeFromBytes(response).results());
          });
    }
  }

  private long convertTimeout(int timeoutMillis) {
    return timeoutMillis <= DEFAULT_TIMEOUT
        ? defaultTimeoutNanos
        : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }
}
