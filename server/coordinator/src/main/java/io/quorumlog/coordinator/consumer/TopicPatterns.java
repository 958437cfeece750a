package io.quorumlog.coordinator.consumer;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Subscriptions by regular expression. KIP-848 prescribes RE2, which matches in linear time and so
 * cannot stall the event loop.
 */
final class TopicPatterns {
  private static final int MAX_LENGTH = 1000;

  /** Counted repetitions are expanded by the compiler, and nested ones multiply. */
  private static final long MAX_EXPANDED_LENGTH = 100_000;

  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d*,)?(\\d{1,4}),?\\}");

  private TopicPatterns() {}

  /** Returns why {@code regex} is refused, or null. */
  static @Nullable String validateRegex(String regex) {
    long expandedLength = regex.length();
    Matcher repetitions = REPETITION.matcher(regex);
    while (expandedLength <= MAX_EXPANDED_LENGTH && repetitions.find()) {
      expandedLength *= Math.max(1, Integer.parseInt(repetitions.group(1)));
    }
    if (regex.length() > MAX_LENGTH || expandedLength > MAX_EXPANDED_LENGTH) {
      return "the topic regex exceeds %d characters, or its repetition counts are too large"
          .formatted(MAX_LENGTH);
    }
    try {
      Pattern.compile(regex);
      return null;
    } catch (PatternSyntaxException e) {
      return "the topic regex is not valid RE2: " + e.getDescription();
    }
  }

  /** Returns the topics whose whole name matches a validated {@code regex}. */
  static List<TopicImage> findTopics(String regex, ClusterImage image) {
    if (regex.isEmpty()) {
      return List.of();
    }
    Pattern pattern = Pattern.compile(regex);
    return image.getTopics().stream()
        .filter(
            topic ->
                !topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)
                    && pattern.matches(topic.getName()))
        .toList();
  }
}
