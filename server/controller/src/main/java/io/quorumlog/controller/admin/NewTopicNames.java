package io.quorumlog.controller.admin;

import io.quorumlog.controller.leadership.HandoverRule;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.TopicNames;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/**
 * Checks the topic names of one request. As in Kafka, two names may not differ only in '.' and '_',
 * because monitoring systems do not tell them apart.
 */
final class NewTopicNames {
  /** Up to this many separators, looking up each spelling is cheaper than reading all names. */
  private static final int MAX_ENUMERATED_SEPARATOR_COUNT = 6;

  private final ClusterImage image;
  private final Map<String, String> namesByNormalizedName = new HashMap<>();
  private boolean includesAllTopics;

  NewTopicNames(ClusterImage image) {
    this.image = image;
  }

  void checkName(String name) {
    TopicNames.checkName(name);
    if (image.getTopic(name) != null) {
      throw Errors.TOPIC_ALREADY_EXISTS.exception("Topic '%s' already exists.".formatted(name));
    }
    SortedSet<Integer> blockingIds = HandoverRule.findBlockingBrokers(image, name);
    if (!blockingIds.isEmpty()) {
      throw Errors.POLICY_VIOLATION.exception(
          "The deleted topic '%s' could still accept writes or offset commits under that name. %s"
              .formatted(name, HandoverRule.describeRemedy(blockingIds)));
    }
    String normalizedName = normalizeName(name);
    if (normalizedName.equals(TopicImage.OFFSETS_TOPIC_NAME)
        || normalizedName.equals(TopicNames.METADATA_LOG_NAME)) {
      throw Errors.INVALID_REQUEST.exception(
          "Topic name '%s' is reserved for an internal topic.".formatted(name));
    }
    loadSpellings(normalizedName);
    String collidingName = namesByNormalizedName.get(normalizedName);
    if (collidingName != null) {
      throw Errors.INVALID_TOPIC_EXCEPTION.exception(
          "Topic '%s' collides with existing topic: %s".formatted(name, collidingName));
    }
  }

  void addName(String name) {
    namesByNormalizedName.put(normalizeName(name), name);
  }

  private void loadSpellings(String normalizedName) {
    if (includesAllTopics) {
      return;
    }
    int[] separatorIndexes =
        IntStream.range(0, normalizedName.length())
            .filter(index -> normalizedName.charAt(index) == '_')
            .toArray();
    if (separatorIndexes.length > MAX_ENUMERATED_SEPARATOR_COUNT) {
      image.getTopics().forEach(topic -> addName(topic.getName()));
      includesAllTopics = true;
      return;
    }
    char[] characters = normalizedName.toCharArray();
    for (int periodMask = 0; periodMask < 1 << separatorIndexes.length; periodMask++) {
      for (int bit = 0; bit < separatorIndexes.length; bit++) {
        characters[separatorIndexes[bit]] = (periodMask & (1 << bit)) != 0 ? '.' : '_';
      }
      TopicImage topic = image.getTopic(new String(characters));
      if (topic != null) {
        addName(topic.getName());
      }
    }
  }

  private static String normalizeName(String name) {
    return name.replace('.', '_');
  }
}
