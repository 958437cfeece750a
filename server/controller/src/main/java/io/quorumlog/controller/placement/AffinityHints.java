package io.quorumlog.controller.placement;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/**
 * Remembers the last topic that was placed under each hint, so that related topics share its cell.
 * Nothing is known about a new topic's clients, so the balancer corrects a wrong guess later.
 */
final class AffinityHints {
  private static final int MAX_HINT_COUNT = 50_000;
  private static final String NAME_SEPARATORS = "._-";

  /** The kinds of hint, strongest first. */
  private enum Kind {
    GROUP,
    NAME_PREFIX,
    REQUEST,
    PRINCIPAL
  }

  private record Hint(Kind kind, String value) {}

  /** {@code cell} applies until the topic is in the image, and after its deletion. */
  private record Placement(String topicName, int cell) {}

  private static final Hint CURRENT_REQUEST = new Hint(Kind.REQUEST, "");

  private final LinkedHashMap<Hint, Placement> placements = new LinkedHashMap<>();

  void startRequest() {
    placements.remove(CURRENT_REQUEST);
  }

  /** Notes an existing topic, as a new active controller must. */
  void recordExistingTopic(TopicImage topic) {
    var hints =
        new PlacementHints(
            topic.getName(),
            TopicConfigCatalog.PLACEMENT_GROUP.parseValue(topic.getConfig().overrides()),
            "");
    recordPlacement(hints, BrokerConfigs.NO_CELL);
  }

  void recordPlacement(PlacementHints topic, int cell) {
    for (Hint hint : listHints(topic)) {
      placements.putLast(hint, new Placement(topic.topicName(), cell));
    }
    while (placements.size() > MAX_HINT_COUNT) {
      placements.pollFirstEntry();
    }
  }

  /**
   * Returns the cell of {@code topic} itself if it exists, or else the one that its strongest known
   * hint names, or {@link BrokerConfigs#NO_CELL}.
   */
  int findCell(ClusterImage image, PlacementHints topic, IntUnaryOperator cellOfBroker) {
    Placement placement = new Placement(topic.topicName(), BrokerConfigs.NO_CELL);
    if (image.getTopic(topic.topicName()) == null) {
      placement =
          listHints(topic).stream()
              .map(placements::get)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(placement);
    }
    TopicImage placed = image.getTopic(placement.topicName);
    return placed == null
        ? placement.cell
        : cellOfBroker.applyAsInt(placed.getPartition(0).getTargetReplicas()[0]);
  }

  private static List<Hint> listHints(PlacementHints topic) {
    if (!topic.group().isEmpty()) {
      return List.of(new Hint(Kind.GROUP, topic.group()));
    }
    List<Hint> hints = new ArrayList<>();
    int prefixLength =
        NAME_SEPARATORS.chars().map(topic.topicName()::lastIndexOf).max().orElseThrow();
    if (prefixLength > 0) {
      hints.add(new Hint(Kind.NAME_PREFIX, topic.topicName().substring(0, prefixLength)));
    }
    hints.add(CURRENT_REQUEST);
    if (!topic.principal().isEmpty()) {
      hints.add(new Hint(Kind.PRINCIPAL, topic.principal()));
    }
    return hints;
  }
}
