package io.quorumlog.coordinator.consumer;

import com.google.re2j.Pattern;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which topics each regular expression matches, so that a name is matched against it
 * once. Topics are numbered as they appear, and an expression knows the last number that it has
 * seen. Confined to the coordinator's worker.
 */
final class PatternMatches {
  /** Bounds the references and characters in the cache, to a few MiB. */
  private static final long MAX_WEIGHT = 1 << 20;

  private static final long ENTRY_WEIGHT = 50;

  private final Map<String, Long> numbersByName = new HashMap<>();
  private final TreeMap<Long, String> namesByNumber = new TreeMap<>();

  /** In order of last use. */
  private final LinkedHashMap<String, Matches> matchesByRegex = new LinkedHashMap<>();

  private long topicsVersion = -1;
  private long nextNumber;
  private long totalWeight;
  private long matchCount;

  /** The matching names among the topics below {@code endNumber}. */
  private record Matches(List<String> names, long endNumber) {}

  /** Returns how often a name has been matched against an expression. */
  long getMatchCount() {
    return matchCount;
  }

  /**
   * Returns the topics whose whole name matches a validated {@code regex}.
   *
   * @param version is equal for two images only if they have the same topics
   */
  List<String> findTopicNames(String regex, ClusterImage image, long version) {
    if (version != topicsVersion) {
      topicsVersion = version;
      numberTopics(image);
    }
    Matches cached = removeMatches(regex);
    long endNumber = cached == null ? 0 : cached.endNumber();
    List<String> names = new ArrayList<>();
    if (cached != null) {
      cached.names().stream()
          .filter(name -> numbersByName.getOrDefault(name, endNumber) < endNumber)
          .forEach(names::add);
    }
    if (endNumber < nextNumber) {
      Pattern pattern = Pattern.compile(regex);
      for (String name : namesByNumber.tailMap(endNumber).values()) {
        matchCount++;
        if (pattern.matches(name)) {
          names.add(name);
        }
      }
    }
    matchesByRegex.put(regex, new Matches(names, nextNumber));
    totalWeight += ENTRY_WEIGHT + regex.length() + names.size();
    while (totalWeight > MAX_WEIGHT) {
      removeMatches(matchesByRegex.firstEntry().getKey());
    }
    return names;
  }

  private void numberTopics(ClusterImage image) {
    namesByNumber.values().removeIf(name -> image.getTopic(name) == null);
    numbersByName.keySet().removeIf(name -> image.getTopic(name) == null);
    for (TopicImage topic : image.getTopics()) {
      String name = topic.getName();
      if (!name.equals(TopicImage.OFFSETS_TOPIC_NAME) && !numbersByName.containsKey(name)) {
        numbersByName.put(name, nextNumber);
        namesByNumber.put(nextNumber++, name);
      }
    }
  }

  private @Nullable Matches removeMatches(String regex) {
    Matches matches = matchesByRegex.remove(regex);
    if (matches != null) {
      totalWeight -= ENTRY_WEIGHT + regex.length() + matches.names().size();
    }
    return matches;
  }
}
