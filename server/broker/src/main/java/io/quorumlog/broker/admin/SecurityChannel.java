package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.AdminForwarder.Translation;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.SecurityImage;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Reads the security metadata for a request, and forwards changes of it to the active controller.
 */
record SecurityChannel(MetadataView view, AdminForwarder controller, ResponseWorker worker) {
  /** The longest user name, client id, host or resource name. */
  static final int MAX_NAME_LENGTH = 512;

  /** The cost of one change in a slice of a forwarded request. */
  private static final int CHANGE_COST = 5;

  /** Answers with what {@code responseBuilder} makes of a current image, on the worker. */
  void sendDescription(
      RequestContext context, Function<SecurityImage, ListResponse<?>> responseBuilder) {
    controller.waitForCurrentMetadata(
        context,
        _ -> {
          SecurityImage image = view.getImage().getSecurity();
          worker.sendList(context, () -> responseBuilder.apply(image));
        });
  }

  /**
   * Forwards the changes that {@code converter} derives from each item and a current image, and
   * responds with one result per item. Both functions run on the worker, because one filter can
   * visit every ACL. The converter refuses an item with an {@code ApiException}.
   */
  <T> void forwardChanges(
      RequestContext context,
      List<T> items,
      BiFunction<T, SecurityImage, List<SecurityChange>> converter,
      Function<List<ItemResult<T>>, ApiMessage> responseBuilder) {
    forwardChanges(context, items, converter, () -> 0, responseBuilder);
  }

  /**
   * Also charges the connection for the {@code preparedBytes} that {@code converter} has filled.
   */
  <T> void forwardChanges(
      RequestContext context,
      List<T> items,
      BiFunction<T, SecurityImage, List<SecurityChange>> converter,
      LongSupplier preparedBytes,
      Function<List<ItemResult<T>>, ApiMessage> responseBuilder) {
    forwardChangesOfCluster(
        context,
        items,
        (item, image) -> converter.apply(item, image.getSecurity()),
        preparedBytes,
        responseBuilder);
  }

  /** Like {@link #forwardChanges}, for a {@code converter} that needs the whole image. */
  <T> void forwardChangesOfCluster(
      RequestContext context,
      List<T> items,
      BiFunction<T, ClusterImage, List<SecurityChange>> converter,
      LongSupplier preparedBytes,
      Function<List<ItemResult<T>>, ApiMessage> responseBuilder) {
    controller.prepareAndForwardItems(
        context,
        worker,
        items,
        image -> convertItems(items, item -> converter.apply(item, image)),
        preparedBytes,
        results -> worker.sendResponse(context, () -> responseBuilder.apply(results)));
  }

  private static <T> Translation<T, List<byte[]>> convertItems(
      List<T> items, Function<T, List<SecurityChange>> converter) {
    var changesByItem = new IdentityHashMap<T, List<byte[]>>();
    var refusalsByItem = new IdentityHashMap<T, ApiException>();
    for (T item : items) {
      try {
        List<SecurityChange> changes = converter.apply(item);
        if (!changes.isEmpty()) {
          changesByItem.put(
              item, changes.stream().map(SecurityChange.CODEC::encodeToBytes).toList());
        }
      } catch (ApiException e) {
        refusalsByItem.put(item, e);
      }
    }
    return new Translation<>(
        items,
        item -> {
          if (refusalsByItem.containsKey(item)) {
            throw refusalsByItem.get(item);
          }
          return changesByItem.get(item);
        },
        changes -> CHANGE_COST * changes.size(),
        AdminRequest.ChangeSecurity::new);
  }

  /** Throws the exception of {@code error} unless {@code name} is fit to be stored and logged. */
  static String checkName(String name, String description, Errors error) {
    if (name.isEmpty()
        || name.length() > MAX_NAME_LENGTH
        || name.chars().anyMatch(Character::isISOControl)) {
      throw error.exception(
          "The %s must have 1 to %d characters, and no control character."
              .formatted(description, MAX_NAME_LENGTH));
    }
    return name;
  }
}
