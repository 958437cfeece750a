package io.quorumlog.controller.placement;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** The partitions of one topic that have the same preferred leader, in ascending order. */
record LedPartitions(TopicModel topic, IntList indexes) {
  double sumLeaderCosts() {
    return topic.sumLeaderCosts(indexes);
  }

  /** Returns a new list of those that are not frozen. */
  IntList listMovable() {
    return IntArrayList.toList(
        indexes.intStream().filter(index -> !topic.frozenPartitions.get(index)));
  }
}
