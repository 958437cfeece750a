package io.quorumlog.protocol.admin;

import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.Errors;

/** Kafka's rules for topic names. */
public final class TopicNames {
  /** The name under which DescribeQuorum reports the metadata log. No topic may have it. */
  public static final String METADATA_LOG_NAME = "__cluster_metadata";

  private static final Pattern VALID_NAME = Pattern.compile("(?!\\.{1,2}$)[a-zA-Z0-9._-]{1,249}");

  private TopicNames() {}

  public static boolean isValidName(String name) {
    return VALID_NAME.matcher(name).matches();
  }

  /** Throws Kafka's {@code InvalidTopicException} unless {@code name} is valid. */
  public static void checkName(String name) {
    if (!isValidName(name)) {
      throw Errors.INVALID_TOPIC_EXCEPTION.exception(
          "Topic name is invalid: expected 1 to 249 ASCII letters, digits, '.', '_' or '-', other than '.' and '..', got '%s'."
              .formatted(name));
    }
  }
}
