package io.quorumlog.broker.security;

import io.quorumlog.coordinator.api.TransactionApis;
import io.quorumlog.protocol.ResponseTables;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;

/**
 * Builds the response that refuses a whole request, in time that is linear in the request's size.
 * Kafka's classes do so, except for the APIs whose keys they would put into hash tables.
 */
final class ErrorResponses {
  private ErrorResponses() {}

  /** Kafka's classes throw for invalid ACL codes or tags, which closes the connection. */
  static ApiMessage createErrorResponse(ApiMessage request, short version, Errors error) {
    return switch (request) {
      case AddPartitionsToTxnRequestData addition ->
          TransactionApis.createErrorResponse(addition, error);
      case CreateTopicsRequestData creation -> refuseCreation(creation, error);
      case DeleteTopicsRequestData deletion -> refuseDeletion(deletion, error);
      case WriteTxnMarkersRequestData markers -> refuseMarkers(markers, error);
      // Null means all users, but Kafka's error response fails on it.
      case DescribeUserScramCredentialsRequestData described when described.users() == null ->
          createErrorResponse(described.setUsers(List.of()), version, error);
      default -> wrapRequest(request, version).getErrorResponse(0, error.exception()).data();
    };
  }

  /** Kafka's public way to an {@link AbstractRequest} would decode the request a second time. */
  private static AbstractRequest wrapRequest(ApiMessage request, short version) {
    String className =
        AbstractRequest.class.getPackageName()
            + "."
            + request.getClass().getSimpleName().replace("RequestData", "Request");
    try {
      Constructor<? extends AbstractRequest> constructor =
          Class.forName(className)
              .asSubclass(AbstractRequest.class)
              .getDeclaredConstructor(request.getClass(), short.class);
      constructor.setAccessible(true);
      return constructor.newInstance(request, version);
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException("invalid request: " + e.getCause(), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot construct " + className, e);
    }
  }

  private static ApiMessage refuseCreation(CreateTopicsRequestData request, Errors error) {
    var response = new CreateTopicsResponseData();
    ResponseTables.fillByName(
        response.topics(),
        request.topics().stream()
            .map(
                topic ->
                    new CreatableTopicResult()
                        .setName(topic.name())
                        .setErrorCode(error.code())
                        .setErrorMessage(null))
            .toList(),
        CreatableTopicResult::name,
        CreatableTopicResult::setName);
    return response;
  }

  private static ApiMessage refuseDeletion(DeleteTopicsRequestData request, Errors error) {
    var response = new DeleteTopicsResponseData();
    ResponseTables.fillByName(
        response.responses(),
        Stream.concat(
                request.topicNames().stream().map(name -> new DeletableTopicResult().setName(name)),
                request.topics().stream()
                    .map(
                        topic ->
                            new DeletableTopicResult()
                                .setName(topic.name())
                                .setTopicId(topic.topicId())))
            .map(result -> result.setErrorCode(error.code()))
            .toList(),
        DeletableTopicResult::name,
        DeletableTopicResult::setName);
    return response;
  }

  private static ApiMessage refuseMarkers(WriteTxnMarkersRequestData request, Errors error) {
    return new WriteTxnMarkersResponseData()
        .setMarkers(
            request.markers().stream()
                .map(
                    marker ->
                        new WritableTxnMarkerResult()
                            .setProducerId(marker.producerId())
                            .setTopics(
                                marker.topics().stream()
                                    .map(topic -> refuseMarkerTopic(topic, error))
                                    .toList()))
                .toList());
  }

  private static WritableTxnMarkerTopicResult refuseMarkerTopic(
      WritableTxnMarkerTopic topic, Errors error) {
    return new WritableTxnMarkerTopicResult()
        .setName(topic.name())
        .setPartitions(
            topic.partitionIndexes().stream()
                .map(
                    partitionIndex ->
                        new WritableTxnMarkerPartitionResult()
                            .setPartitionIndex(partitionIndex)
                            .setErrorCode(error.code()))
                .toList());
  }
}
