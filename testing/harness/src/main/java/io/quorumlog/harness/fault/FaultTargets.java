package io.quorumlog.harness.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The nodes that a fault may hit, in the order in which they are chosen. */
public record FaultTargets(List<Integer> brokerIds, List<Integer> controllerIds) {
  public static FaultTargets shuffleNodes(
      List<Integer> brokerIds, List<Integer> controllerIds, RandomGenerator random) {
    return new FaultTargets(shuffleIds(brokerIds, random), shuffleIds(controllerIds, random));
  }

  public int getMajorityCount() {
    return controllerIds.size() / 2 + 1;
  }

  /** Returns at most {@code count} brokers. */
  public List<Integer> selectBrokers(int count) {
    return brokerIds.stream().limit(count).toList();
  }

  /** Returns at most {@code count} controllers other than {@code activeId}. */
  public List<Integer> selectStandbys(int activeId, int count) {
    return controllerIds.stream().filter(id -> id != activeId).limit(count).toList();
  }

  /** Returns at most {@code count} controllers, of which the first is {@code activeId}. */
  public List<Integer> selectControllers(int activeId, int count) {
    return Stream.concat(Stream.of(activeId), selectStandbys(activeId, count).stream())
        .limit(count)
        .toList();
  }

  private static List<Integer> shuffleIds(List<Integer> nodeIds, RandomGenerator random) {
    List<Integer> shuffled = new ArrayList<>(nodeIds);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled);
  }
}
