package io.quorumlog.protocol.admin;

import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome for one topic of an {@link AdminRequest}.
 *
 * @param createdTopic set for a successful creation, also if it was only validated
 */
public record TopicResult(
    short errorCode, @Nullable String errorMessage, @Nullable CreatedTopic createdTopic) {
  public static final TopicResult SUCCESS = new TopicResult(Errors.NONE.code(), null, null);

  /** Messages quote client input, and must fit Kafka's 32,767-byte strings. */
  private static final int MAX_MESSAGE_LENGTH = 1_000;

  /** A new topic, with the defaults resolved. {@code topicId} is zero after a validation. */
  public record CreatedTopic(
      UUID topicId,
      int partitionCount,
      int replicationFactor,
      Map<String, String> configOverrides) {}

  public static TopicResult createFailure(Errors error, String message) {
    return new TopicResult(
        error.code(), message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)), null);
  }

  public static TopicResult createFailure(ApiException exception) {
    return createFailure(Errors.forException(exception), String.valueOf(exception.getMessage()));
  }
}
