package io.quorumlog.coordinator.consumer;

import com.google.re2j.Pattern;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers which topics each regular expression matches, so that a name is matched against it
 * once. Topics are numbered as they appear, and an expression knows the last number that it has
 * seen. Confined to the coordinator's worker.
 */
final class PatternMatches {
  private static final Logger LOG = LoggerFactory.getLogger(PatternMatches.class);

  /** Bounds the references and characters in the cache, to a few MiB. */
  private static final long MAX_WEIGHT = 1 << 20;

  private static final long ENTRY_WEIGHT = 50;

  /** Bounds a step, in instructions of the expression times characters of the matched names. */
  private static final long MAX_STEP_COST = 500_000;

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

  /**
   * Matches several expressions in bounded steps, between which the worker serves other groups. It
   * holds its own progress, so evictions from the cache cannot keep it from completing.
   */
  final class Resolution {
    private final ArrayDeque<String> remainingRegexes;
    private final Map<String, List<String>> namesByRegex = new HashMap<>();
    private @Nullable Matches partialMatches;
    private long stepCost;

    /**
     * One of {@code regexes} that is refused, as an earlier version may have stored it, matches
     * nothing.
     */
    Resolution(Collection<String> regexes) {
      remainingRegexes = new ArrayDeque<>(regexes);
    }

    /**
     * Returns whether all expressions are resolved.
     *
     * @param version is equal for two images only if they have the same topics, and never decreases
     *     between the steps of any resolutions
     */
    boolean runStep(ClusterImage image, long version) {
      if (!remainingRegexes.isEmpty() && version != topicsVersion) {
        topicsVersion = version;
        numberTopics(image);
      }
      stepCost = 0;
      while (!remainingRegexes.isEmpty() && stepCost < MAX_STEP_COST) {
        String regex = remainingRegexes.element();
        Matches cached = removeMatches(regex);
        boolean usesCache =
            partialMatches == null
                || (cached != null && cached.endNumber() > partialMatches.endNumber());
        Matches matches = extendMatches(regex, usesCache ? cached : partialMatches);
        cacheMatches(regex, matches);
        partialMatches = matches.endNumber() < nextNumber ? matches : null;
        if (partialMatches == null) {
          namesByRegex.put(remainingRegexes.remove(), matches.names());
        }
      }
      return remainingRegexes.isEmpty();
    }

    /** Returns the topics whose whole name matches the resolved {@code regex}. */
    List<String> getTopicNames(String regex) {
      return Objects.requireNonNull(namesByRegex.get(regex));
    }

    private Matches extendMatches(String regex, @Nullable Matches previous) {
      long endNumber = previous == null ? 0 : previous.endNumber();
      List<String> names = new ArrayList<>();
      if (previous != null) {
        previous.names().stream()
            .filter(name -> numbersByName.getOrDefault(name, endNumber) < endNumber)
            .forEach(names::add);
      }
      if (endNumber < nextNumber) {
        Pattern pattern;
        stepCost += TopicPatterns.estimateCompilationCost(regex);
        try {
          pattern = TopicPatterns.compileRegex(regex);
        } catch (InvalidRegularExpression e) {
          if (previous == null) {
            LOG.warn("A stored subscription matches no topic, because {}", e.getMessage());
          }
          return new Matches(names, nextNumber);
        }
        long instructionCount = TopicPatterns.estimateExpandedLength(regex);
        for (Map.Entry<Long, String> topic : namesByNumber.tailMap(endNumber).entrySet()) {
          if (stepCost >= MAX_STEP_COST) {
            return new Matches(names, topic.getKey());
          }
          stepCost += instructionCount * topic.getValue().length();
          matchCount++;
          if (pattern.matches(topic.getValue())) {
            names.add(topic.getValue());
          }
        }
      }
      return new Matches(names, nextNumber);
    }
  }

  /** Returns how often a name has been matched against an expression. */
  long getMatchCount() {
    return matchCount;
  }

  private void cacheMatches(String regex, Matches matches) {
    matchesByRegex.put(regex, matches);
    totalWeight += ENTRY_WEIGHT + regex.length() + matches.names().size();
    while (totalWeight > MAX_WEIGHT) {
      removeMatches(matchesByRegex.firstEntry().getKey());
    }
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
