package io.quorumlog.raft.cluster;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Disk;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Which controllers exist and to which cluster they belong, from a node's log, its configuration
 * and the reports of connected controllers. Reports only tell the node whom to connect to: votes
 * and commits count by the voter set in its own log.
 */
public final class ControllerDirectory {
  private final int nodeId;
  private final SortedMap<Integer, Endpoint> configuredEndpoints;
  private final VoterSet configuredVoters;
  private final Supplier<@Nullable UUID> pinnedClusterId;
  private final Supplier<@Nullable VoterSet> storedVoters;
  private final Map<Integer, UUID> clusterIds = new TreeMap<>();
  private final Map<Integer, VoterSet> reportedVoters = new TreeMap<>();

  public ControllerDirectory(
      int nodeId,
      SortedMap<Integer, Endpoint> configuredEndpoints,
      Supplier<@Nullable UUID> pinnedClusterId,
      Supplier<@Nullable VoterSet> storedVoters) {
    this.nodeId = nodeId;
    this.configuredEndpoints = configuredEndpoints;
    this.configuredVoters = VoterSet.createInitial(configuredEndpoints);
    this.pinnedClusterId = pinnedClusterId;
    this.storedVoters = storedVoters;
  }

  /**
   * Returns the last voter set of the log, committed or not, or the configured one if the log is
   * empty.
   */
  public VoterSet getVoters() {
    return Objects.requireNonNullElse(storedVoters.get(), configuredVoters);
  }

  public int getConfiguredVoterCount() {
    return configuredVoters.getSize();
  }

  public SortedMap<Integer, Endpoint> getEndpoints(VoterSet voters) {
    SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
    for (VoterSet.Member member : voters.members()) {
      endpoints.put(
          member.id(),
          member.isInitial()
              ? configuredEndpoints.getOrDefault(member.id(), member.endpoint())
              : member.endpoint());
    }
    return endpoints;
  }

  /**
   * Returns the controllers to connect to: the known voters, those of any later set, and the
   * configured ones while those do not answer.
   */
  public SortedMap<Integer, Endpoint> collectEndpoints() {
    VoterSet voters = getVoters();
    UUID pinnedId = pinnedClusterId.get();
    SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
    int ownCount = voters.containsVoter(nodeId) ? 1 : 0;
    if (countReports(voters, pinnedId) + ownCount < voters.getMajoritySize()) {
      endpoints.putAll(configuredEndpoints);
    }
    endpoints.putAll(getEndpoints(voters));
    reportedVoters.entrySet().stream()
        .filter(report -> pinnedId == null || hasReported(report.getKey(), pinnedId))
        .map(Map.Entry::getValue)
        .filter(reported -> reported.version() >= voters.version())
        .sorted(Comparator.comparingInt(VoterSet::version))
        .forEach(reported -> endpoints.putAll(getEndpoints(reported)));
    return endpoints;
  }

  /** Records the report of {@code controllerId}; null withdraws it. */
  public void recordClusterId(int controllerId, @Nullable UUID clusterId) {
    clusterIds.compute(controllerId, (_, _) -> clusterId);
  }

  /** Records the last voter set in the log of {@code controllerId}; null withdraws it. */
  public void recordVoters(int controllerId, @Nullable VoterSet voters) {
    reportedVoters.compute(controllerId, (_, _) -> voters);
  }

  public void removeReports(int controllerId) {
    clusterIds.remove(controllerId);
    reportedVoters.remove(controllerId);
  }

  public boolean hasReported(int controllerId, @Nullable UUID clusterId) {
    return clusterId != null && clusterId.equals(clusterIds.get(controllerId));
  }

  public boolean hasAnyClusterIdReport() {
    return !clusterIds.isEmpty();
  }

  /** Returns whether a controller of this node's cluster has a later voter set. */
  public boolean isVoterSetOutdated() {
    return findLaterVoters() != null;
  }

  /** Returns the latest such set, or null. */
  public @Nullable VoterSet findLaterVoters() {
    VoterSet laterVoters = null;
    int version = getVoters().version();
    for (Map.Entry<Integer, VoterSet> report : reportedVoters.entrySet()) {
      if (report.getValue().version() > version
          && hasReported(report.getKey(), pinnedClusterId.get())) {
        laterVoters = report.getValue();
        version = laterVoters.version();
      }
    }
    return laterVoters;
  }

  /**
   * Returns the cluster that a node without one joins. A majority must report it, so that one
   * misplaced controller misleads nobody. If the configured voters have been replaced, a majority
   * of their successors suffices unless another controller contradicts it.
   */
  public @Nullable UUID findClusterToJoin() {
    UUID majorityId = findMajorityClusterId();
    if (majorityId != null || new HashSet<>(clusterIds.values()).size() != 1) {
      return majorityId;
    }
    UUID clusterId = clusterIds.values().iterator().next();
    for (VoterSet reported : reportedVoters.values()) {
      // A joining controller may list itself among the voters.
      boolean differsFromConfiguration =
          reported.version() > 0
              || (configuredVoters.containsVoter(nodeId)
                  && !reported.containsVoter(nodeId)
                  && configuredEndpoints.keySet().containsAll(reported.getIds())
                  && reported.getSize() + 1 == configuredVoters.getSize());
      if (differsFromConfiguration
          && countReports(reported, clusterId) >= reported.getMajoritySize()) {
        return clusterId;
      }
    }
    return null;
  }

  /**
   * Checks the id that is pinned in {@code disk}.
   *
   * @throws StartupException if a majority of voters belongs to another cluster
   */
  public void checkPinnedClusterId(UUID pinnedId, Disk disk) {
    UUID majorityId = findMajorityClusterId();
    if (majorityId != null && !majorityId.equals(pinnedId) && !isVoterSetOutdated()) {
      throw new StartupException(
          "data directory %s belongs to cluster id %s, but the controllers in controller.quorum.voters belong to cluster id %s"
              .formatted(disk.getPath(), pinnedId, majorityId));
    }
  }

  private @Nullable UUID findMajorityClusterId() {
    VoterSet voters = getVoters();
    for (UUID clusterId : clusterIds.values()) {
      if (countReports(voters, clusterId) >= voters.getMajoritySize()) {
        return clusterId;
      }
    }
    return null;
  }

  private int countReports(VoterSet voters, @Nullable UUID clusterId) {
    int reportCount = 0;
    for (VoterSet.Member member : voters.members()) {
      reportCount += hasReported(member.id(), clusterId) ? 1 : 0;
    }
    return reportCount;
  }
}
