package io.quorumlog.raft.cluster;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Disk;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
  private final Map<Integer, VoterReport> reports = new TreeMap<>();
  private final ControllerAddresses addresses;

  /** The list that the configuration file has now, which is only dialed. */
  private SortedMap<Integer, Endpoint> bootstrapEndpoints;

  /** {@code ownEndpoint} is null on a broker. */
  public ControllerDirectory(
      int nodeId,
      @Nullable Endpoint ownEndpoint,
      SortedMap<Integer, Endpoint> configuredEndpoints,
      Supplier<@Nullable UUID> pinnedClusterId,
      Supplier<@Nullable VoterSet> storedVoters) {
    this.nodeId = nodeId;
    this.configuredEndpoints = configuredEndpoints;
    this.bootstrapEndpoints = configuredEndpoints;
    this.configuredVoters = VoterSet.createInitial(configuredEndpoints);
    this.pinnedClusterId = pinnedClusterId;
    this.storedVoters = storedVoters;
    Map<Integer, Endpoint> knownEndpoints = new TreeMap<>(configuredEndpoints);
    if (ownEndpoint != null) {
      knownEndpoints.put(nodeId, ownEndpoint);
    }
    addresses = new ControllerAddresses(knownEndpoints);
  }

  /**
   * Returns the last voter set of the log, committed or not, or the configured one if the log is
   * empty.
   */
  public VoterSet getVoters() {
    return Objects.requireNonNullElse(storedVoters.get(), configuredVoters);
  }

  /**
   * Returns the other configured voters that have not reported a voter set of this cluster. A list
   * that lacks this node was written before its addition, so it names no later voter.
   */
  public List<Integer> listUnreportedConfiguredVoters() {
    if (!configuredVoters.containsVoter(nodeId)) {
      return List.of();
    }
    return configuredVoters.getIds().stream()
        .filter(
            id ->
                id != nodeId
                    && !(reports.containsKey(id) && hasReported(id, pinnedClusterId.get())))
        .toList();
  }

  public SortedMap<Integer, Endpoint> getEndpoints(VoterSet voters) {
    return addresses.resolveEndpoints(voters);
  }

  /**
   * Returns the controllers to connect to: the known voters, those of any later set, and the
   * configured ones while those do not answer.
   */
  public SortedMap<Integer, Endpoint> collectEndpoints() {
    VoterSet voters = getVoters();
    SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
    int ownCount = voters.containsVoter(nodeId) ? 1 : 0;
    if (countReports(voters, pinnedClusterId.get()) + ownCount < voters.getMajoritySize()) {
      endpoints.putAll(bootstrapEndpoints);
    }
    endpoints.putAll(collectVoterEndpoints());
    return endpoints;
  }

  /** Replaces the configured controllers in {@link #collectEndpoints}. */
  public void setBootstrapEndpoints(SortedMap<Integer, Endpoint> endpoints) {
    bootstrapEndpoints = endpoints;
  }

  /** Returns the voters of known address, each at the address that it advertises. */
  public SortedMap<Integer, Endpoint> collectAdvertisedEndpoints() {
    SortedMap<Integer, Endpoint> endpoints = collectVoterEndpoints();
    endpoints.values().removeIf(Endpoint.UNKNOWN::equals);
    endpoints.replaceAll((_, dialed) -> addresses.getAdvertisedEndpoint(dialed));
    return endpoints;
  }

  /**
   * Decides whether a controller that has dialed this one belongs to the same deployment, and if so
   * records its address. A voter must advertise the address that this node has for it. Any other
   * controller must agree with this node about the addresses of the voters.
   *
   * @param voterEndpoints the sender's {@link #collectAdvertisedEndpoints}
   */
  public boolean admitController(
      int controllerId, Endpoint endpoint, Map<Integer, Endpoint> voterEndpoints) {
    if (controllerId == nodeId) {
      return false;
    }
    Map<Integer, Endpoint> expected = collectAdvertisedEndpoints();
    boolean isAdmitted;
    if (!expected.containsKey(controllerId)) {
      isAdmitted =
          voterEndpoints.keySet().stream()
              .filter(expected::containsKey)
              .allMatch(id -> Objects.equals(expected.get(id), voterEndpoints.get(id)));
    } else if (endpoint.equals(collectVoterEndpoints().get(controllerId))) {
      isAdmitted = true;
    } else if (endpoint.equals(expected.get(controllerId))) {
      // This node dials an alias of the sender, and keeps doing so.
      return true;
    } else {
      isAdmitted =
          !clusterIds.containsKey(controllerId) && isAssignedEndpoint(controllerId, endpoint);
    }
    if (isAdmitted) {
      addresses.confirmEndpoint(controllerId, endpoint);
    }
    return isAdmitted;
  }

  /** Records the address that the process at {@code dialedEndpoint} gives as its own. */
  public void recordAdvertisedEndpoint(Endpoint dialedEndpoint, Endpoint endpoint) {
    addresses.recordAdvertisedEndpoint(dialedEndpoint, endpoint);
  }

  /** Returns this controller's report of {@code voters}, or null for null. */
  public @Nullable VoterReport createReport(@Nullable VoterSet voters) {
    if (voters == null) {
      return null;
    }
    SortedMap<Integer, Endpoint> endpoints = getEndpoints(voters);
    endpoints
        .entrySet()
        .removeIf(
            voter ->
                !hasReported(voter.getKey(), pinnedClusterId.get())
                    || !addresses.isConfirmed(voter.getKey(), voter.getValue()));
    return new VoterReport(voters, endpoints);
  }

  /** Records the report of {@code controllerId}; null withdraws it. */
  public void recordClusterId(int controllerId, @Nullable UUID clusterId) {
    clusterIds.compute(controllerId, (_, _) -> clusterId);
    if (clusterId != null && isOwnCluster(controllerId)) {
      addresses.recordAnswer(controllerId);
    }
    adoptReportedEndpoints(controllerId);
  }

  /** Records the report of {@code controllerId}; null withdraws it. */
  public void recordVoters(int controllerId, @Nullable VoterReport report) {
    reports.compute(controllerId, (_, _) -> report);
    adoptReportedEndpoints(controllerId);
  }

  /**
   * Selects another address of {@code controllerId} than {@code failedEndpoint}, if one is known.
   * It then returns true, and the caller must apply {@link #collectEndpoints} at once.
   */
  public boolean recordConnectFailure(int controllerId, Endpoint failedEndpoint) {
    return addresses.recordConnectFailure(controllerId, failedEndpoint);
  }

  public void removeReports(int controllerId) {
    clusterIds.remove(controllerId);
    reports.remove(controllerId);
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
    for (Map.Entry<Integer, VoterReport> report : reports.entrySet()) {
      if (report.getValue().voters().version() > version
          && hasReported(report.getKey(), pinnedClusterId.get())) {
        laterVoters = report.getValue().voters();
        version = laterVoters.version();
      }
    }
    return laterVoters;
  }

  /**
   * Returns whether {@code controllerId}, whose log has continued without {@code committedVoters},
   * stands for the quorum: too few of those voters still have that set to form a majority. A former
   * sole voter never does, since it needs no vote to lead on an old image.
   */
  public boolean hasQuorumLostVoters(int controllerId, VoterSet committedVoters) {
    VoterReport report = reports.get(controllerId);
    long possibleHolderCount =
        committedVoters.getIds().stream()
            .filter(voterId -> !hasReportedVersionBelow(voterId, committedVoters.version()))
            .count();
    return report != null
        && report.voters().getSize() > 1
        && possibleHolderCount < committedVoters.getMajoritySize();
  }

  /**
   * Returns the cluster that a node without one joins. A majority must report it, so that one
   * misplaced controller misleads nobody. If the configured voters have been replaced or are only
   * some of the voters, a majority of the reported ones suffices unless another controller
   * contradicts it.
   */
  public @Nullable UUID findClusterToJoin() {
    UUID majorityId = findMajorityClusterId();
    if (majorityId != null || new HashSet<>(clusterIds.values()).size() != 1) {
      return majorityId;
    }
    UUID clusterId = clusterIds.values().iterator().next();
    for (VoterReport report : reports.values()) {
      VoterSet reported = report.voters();
      // A joining controller may list itself among the voters.
      boolean differsFromConfiguration =
          reported.version() > 0
              || includesConfiguredVoters(reported)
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

  private boolean hasReportedVersionBelow(int controllerId, int version) {
    VoterReport report = reports.get(controllerId);
    return report != null && isOwnCluster(controllerId) && report.voters().version() < version;
  }

  private boolean includesConfiguredVoters(VoterSet voters) {
    return voters.members().stream()
            .filter(member -> member.endpoint().equals(configuredEndpoints.get(member.id())))
            .count()
        == configuredEndpoints.size();
  }

  private SortedMap<Integer, Endpoint> collectVoterEndpoints() {
    SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
    streamKnownVoterSets().forEach(voters -> endpoints.putAll(getEndpoints(voters)));
    return endpoints;
  }

  /**
   * Returns whether the configuration or a change of the voters has given the voter this address.
   */
  private boolean isAssignedEndpoint(int voterId, Endpoint endpoint) {
    return endpoint.equals(configuredEndpoints.get(voterId))
        || streamKnownVoterSets()
            .flatMap(voters -> voters.members().stream())
            .anyMatch(member -> member.id() == voterId && member.wasAddedAt(endpoint));
  }

  /** Returns this node's voter set and the reported ones that are no older, oldest first. */
  private Stream<VoterSet> streamKnownVoterSets() {
    VoterSet voters = getVoters();
    return Stream.concat(
        Stream.of(voters),
        reports.entrySet().stream()
            .filter(report -> isOwnCluster(report.getKey()))
            .map(report -> report.getValue().voters())
            .filter(reported -> reported.version() >= voters.version())
            .sorted(Comparator.comparingInt(VoterSet::version)));
  }

  /** Takes over the addresses at which {@code reporterId} reaches voters that this node misses. */
  private void adoptReportedEndpoints(int reporterId) {
    VoterReport report = reports.get(reporterId);
    if (report == null || !isOwnCluster(reporterId)) {
      return;
    }
    SortedMap<Integer, Endpoint> dialedEndpoints = getEndpoints(report.voters());
    for (VoterSet.Member member : report.voters().members()) {
      Endpoint endpoint = report.connectedEndpoints().get(member.id());
      if (endpoint != null
          && member.id() != nodeId
          && (!clusterIds.containsKey(member.id())
              || endpoint.equals(dialedEndpoints.get(member.id())))) {
        addresses.recordReportedEndpoint(member, endpoint);
      }
    }
  }

  private boolean isOwnCluster(int controllerId) {
    UUID pinnedId = pinnedClusterId.get();
    return pinnedId == null || hasReported(controllerId, pinnedId);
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
