package io.quorumlog.broker.admin;

import static io.quorumlog.broker.admin.TopicSelection.findTopic;
import static io.quorumlog.broker.admin.TopicSelection.getUnknownTopicError;

import io.quorumlog.broker.admin.AdminForwarder.Translation;
import io.quorumlog.broker.admin.MetadataEncoder.TopicError;
import io.quorumlog.common.Uuids;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.SessionSettings;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.CreateTopics;
import io.quorumlog.protocol.admin.AdminRequest.TopicCreation;
import io.quorumlog.protocol.admin.MutationQuota;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers Metadata. A client asks the moment its connection to a failed broker drops, and backs off
 * after each stale reply, so the reply first waits briefly for the failure's outcome.
 */
final class MetadataHandler {

  /** With three replicas. */
  private static final int ENCODED_PARTITION_BYTES = 43;

  private static final int ENCODED_TOPIC_BYTES = 64;

  private final MetadataView view;
  private final AdminForwarder controller;
  private final BrokerDirectory directory;
  private final ResponseWorker worker;
  private final RandomGenerator random;
  private final RefreshBarrier refreshBarrier;

  private final boolean autoCreatesTopics;
  private final int creationTimeoutMillis;
  private final int largeResponsePartitionCount;
  private final MetadataEncoder loopEncoder;

  /** Used only by tasks of {@link #worker}. */
  private final MetadataEncoder workerEncoder;

  private final LongSupplier workerCacheBytes;
  private final MetadataStreams streams;

  MetadataHandler(
      NodeRuntime runtime,
      Settings settings,
      MetadataView view,
      AdminForwarder controller,
      BrokerDirectory directory,
      ResponseWorker worker,
      EventLoop loop) {
    this.view = view;
    this.controller = controller;
    this.directory = directory;
    this.worker = worker;

    random = loop.getRandom();
    refreshBarrier =
        new RefreshBarrier(
            loop, view, action -> controller.waitForCurrentMetadata(_ -> action.run()));
    autoCreatesTopics = settings.get(AdminSettings.AUTO_CREATE_TOPICS);
    creationTimeoutMillis =
        Math.toIntExact(settings.get(SessionSettings.RESPONSE_TIMEOUT).toMillis());
    largeResponsePartitionCount = settings.get(AdminSettings.LARGE_RESPONSE_PARTITION_COUNT);
    long configuredBytes = settings.get(AdminSettings.CACHE_SIZE_BYTES);
    LongSupplier cacheBytes =
        () ->
            Math.min(
                configuredBytes,
                runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.METADATA_RESPONSES));
    loopEncoder = new MetadataEncoder(() -> cacheBytes.getAsLong() / 5);
    workerCacheBytes = () -> cacheBytes.getAsLong() * 4 / 5;
    workerEncoder = new MetadataEncoder(workerCacheBytes);
    streams = new MetadataStreams(view, worker);
  }

  void handleRequest(MetadataRequestData request, RequestContext context) {
    boolean namesOnlyExistingTopics = namesOnlyExistingTopics(request);
    if (namesOnlyExistingTopics) {
      // It creates no topic, so later requests can share its wait for current metadata.
      context.allowPipelining();
    }
    if (namesOnlyExistingTopics && namesWrittenTopic(request, context)) {
      refreshBarrier.waitForLeaders(
          () ->
              context.runContained(
                  () ->
                      selectTopics(
                          request,
                          context,
                          _ -> Errors.LEADER_NOT_AVAILABLE,
                          selection -> sendResponse(request, context, selection))));
    } else {
      controller.waitForCurrentMetadata(
          context, current -> answerRequest(request, context, current));
    }
  }

  private boolean namesOnlyExistingTopics(MetadataRequestData request) {
    return request.topics() != null
        && request.topics().stream().allMatch(topic -> findTopic(view.getImage(), topic) != null);
  }

  /** Returns whether the client has written to one of the requested topics. */
  private boolean namesWrittenTopic(MetadataRequestData request, RequestContext context) {
    return request.topics().stream()
        .map(requested -> findTopic(view.getImage(), requested))
        .anyMatch(
            topic -> topic != null && context.getWrittenTopics().hasWrittenTopic(topic.getId()));
  }

  /** Returns whether an operator's command asks for the replicas from which it plans its moves. */
  private static boolean plansFromReplicas(MetadataRequestData request, RequestContext context) {
    return context.getClientId().equals(AdminRequest.ReassignPartitions.PLANNER_CLIENT_ID)
        && request.topics() != null
        && !request.topics().isEmpty();
  }

  private void answerRequest(MetadataRequestData request, RequestContext context, boolean current) {
    if (!current && plansFromReplicas(request, context)) {
      // The admin client asks another broker.
      context.closeConnection("no controller has confirmed the replicas of this broker's topics");
      return;
    }
    // A broker that may be stale must not call a topic unknown: clients would act as if it
    // had been deleted.
    selectTopics(
        request,
        context,
        topic -> !current ? Errors.LEADER_NOT_AVAILABLE : getUnknownTopicError(topic),
        selection -> {
          if (current && autoCreatesTopics && request.allowAutoTopicCreation()) {
            createUnknownTopics(request, context, selection);
          } else {
            sendResponse(request, context, selection);
          }
        });
  }

  private void selectTopics(
      MetadataRequestData request,
      RequestContext context,
      Function<MetadataRequestTopic, Errors> absenceErrorFunction,
      Consumer<TopicSelection> callback) {
    ClusterImage image = view.getImage();
    short version = context.getApiVersion();
    Access access = context.getAccess();
    worker.runSizedTask(
        context,
        request.topics() != null
            ? request.topics().size()
            : access.equals(Access.UNRESTRICTED) ? 0 : image.getTopics().size(),
        () -> TopicSelection.selectTopics(image, request, version, access, absenceErrorFunction),
        callback);
  }

  private void createUnknownTopics(
      MetadataRequestData request, RequestContext context, TopicSelection selection) {
    List<String> names =
        selection.errors().stream()
            .filter(error -> error.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION)
            .map(TopicError::name)
            .filter(name -> !TopicImage.OFFSETS_TOPIC_NAME.equals(name))
            .toList();
    if (names.isEmpty()) {
      sendResponse(request, context, selection);
      return;
    }
    Translation<String, TopicCreation> translation =
        new Translation<>(
            names,
            name -> {
              context.getAccess().checkTopicCreation(name);
              return new TopicCreation(
                  Uuids.createRandomUuid(random).getMostSignificantBits(),
                  name,
                  AdminRequest.USE_DEFAULT,
                  AdminRequest.USE_DEFAULT,
                  List.of(),
                  List.of());
            },
            _ -> 1,
            topics ->
                new CreateTopics(
                    topics,
                    false,
                    context.getSession().getPrincipal(),
                    context
                        .getSession()
                        .findMutationQuota(
                            context.getClientId(), MutationQuota.Mode.AUTOMATIC_CREATION)));
    // Later responses on the connection wait behind this one. After a timeout the client asks
    // again.
    controller.forwardItems(
        context,
        translation,
        creationTimeoutMillis,
        results -> {
          Map<String, Errors> errorsByName = new HashMap<>();
          for (ItemResult<String> result : results) {
            errorsByName.put(
                result.item(), convertCreationError(Errors.forCode(result.getErrorCode())));
          }
          selectTopics(
              request,
              context,
              topic -> errorsByName.getOrDefault(topic.name(), getUnknownTopicError(topic)),
              created -> sendResponse(request, context, created));
        });
  }

  /** Maps the result of an automatic creation to a code that clients expect in this response. */
  private static Errors convertCreationError(Errors error) {
    return switch (error) {
      case REQUEST_TIMED_OUT -> Errors.LEADER_NOT_AVAILABLE;
      case INVALID_REQUEST, INVALID_TOPIC_EXCEPTION -> Errors.INVALID_TOPIC_EXCEPTION;
      case INVALID_REPLICATION_FACTOR, TOPIC_AUTHORIZATION_FAILED -> error;
      default -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
    };
  }

  private void sendResponse(
      MetadataRequestData request, RequestContext context, TopicSelection selection) {
    Map<UUID, IntSet> withheldLeaders =
        directory.selectWithheldLeaders(context, selection.topics());
    ClusterDescription cluster =
        withheldLeaders.isEmpty()
            ? directory.describeClusterOrDisconnect(context)
            : directory.describeLocalImageOrDisconnect(context);
    if (cluster == null) {
      return;
    }
    short version = context.getApiVersion();
    Access reportedAccess = request.includeTopicAuthorizedOperations() ? context.getAccess() : null;
    int clusterOperations =
        request.includeClusterAuthorizedOperations()
            ? context.getAccess().computeClusterOperations()
            : Access.OPERATIONS_OMITTED;
    ClusterImage image = view.getImage();
    Function<MetadataEncoder, MetadataEncoder.Response> encoding =
        encoder -> {
          selection.errors().forEach(topic -> context.countError(topic.error()));
          encoder.removeStaleEntries(image);
          return encoder.encodeResponse(
              version,
              cluster,
              selection.topics(),
              withheldLeaders,
              selection.errors(),
              reportedAccess,
              clusterOperations);
        };
    if (selection.partitionCount() + selection.errors().size() < largeResponsePartitionCount) {
      sendParts(context, encoding.apply(loopEncoder));
    } else if (ENCODED_PARTITION_BYTES * selection.partitionCount()
            + (long) ENCODED_TOPIC_BYTES * selection.topics().size()
        > Math.min(workerCacheBytes.getAsLong(), context.getMaxResponseBytes() / 2)) {
      streams.sendResponse(
          context,
          new MetadataSlices.Contents(
              version, cluster, selection, withheldLeaders, reportedAccess, clusterOperations));
    } else {
      worker.submitTask(
          context, () -> encoding.apply(workerEncoder), parts -> sendParts(context, parts));
    }
  }

  private static void sendParts(RequestContext context, MetadataEncoder.Response response) {
    if (response.leaderlessCount() > 0) {
      context.countErrors(Errors.LEADER_NOT_AVAILABLE, response.leaderlessCount());
    }
    context.sendSharedResponse(response.parts(), response.encodedBytes());
  }
}
