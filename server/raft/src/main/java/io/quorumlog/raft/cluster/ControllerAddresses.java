package io.quorumlog.raft.cluster;

import io.quorumlog.common.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The address at which a node dials each controller.
 *
 * <p>A restored copy of a cluster has the ids and the secret of the original, and its log has the
 * original's addresses. Only its configuration differs. The configuration therefore overrides the
 * log, and once the two disagree about one voter, no address of the log is dialed until a running
 * controller of this node's own deployment has confirmed it.
 */
final class ControllerAddresses {
  private final Map<Integer, Endpoint> configuredEndpoints;

  /** The addresses at which controllers have been seen to run. They outlast the connections. */
  private final Map<Integer, Endpoint> confirmedEndpoints = new TreeMap<>();

  /** Reported addresses that this node has yet to reach, and for which it may need an alias. */
  private final Map<Integer, Endpoint> candidateEndpoints = new TreeMap<>();

  /** What the process at each dialed address advertises. It differs under an alias or a proxy. */
  private final Map<Endpoint, Endpoint> advertisedEndpoints = new HashMap<>();

  /** {@code configuredEndpoints} includes a controller's own address. */
  ControllerAddresses(Map<Integer, Endpoint> configuredEndpoints) {
    this.configuredEndpoints = configuredEndpoints;
  }

  /** Returns the address of each of {@code voters}, which may be {@link Endpoint#UNKNOWN}. */
  SortedMap<Integer, Endpoint> resolveEndpoints(VoterSet voters) {
    boolean isRelocated =
        voters.members().stream()
            .anyMatch(
                member -> {
                  Endpoint override = findOverride(member.id());
                  return override != null && !override.equals(member.endpoint());
                });
    SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
    for (VoterSet.Member member : voters.members()) {
      Endpoint override = findOverride(member.id());
      endpoints.put(
          member.id(),
          override != null ? override : isRelocated ? Endpoint.UNKNOWN : member.endpoint());
    }
    return endpoints;
  }

  /** Returns the address that the process at {@code dialedEndpoint} gives as its own. */
  Endpoint getAdvertisedEndpoint(Endpoint dialedEndpoint) {
    return advertisedEndpoints.getOrDefault(dialedEndpoint, dialedEndpoint);
  }

  void recordAdvertisedEndpoint(Endpoint dialedEndpoint, Endpoint endpoint) {
    advertisedEndpoints.put(dialedEndpoint, endpoint);
  }

  /**
   * Records that a running controller reaches {@code member} at {@code endpoint}. That replaces the
   * configured address at once, unless the latter may be an alias that only this node needs.
   */
  void recordReportedEndpoint(VoterSet.Member member, Endpoint endpoint) {
    Endpoint configured = configuredEndpoints.get(member.id());
    if (configured == null
        || configured.equals(endpoint)
        || configured.equals(member.endpoint())
        || configured.equals(advertisedEndpoints.get(configured))
        || member.wasAddedAt(endpoint)) {
      confirmEndpoint(member.id(), endpoint);
    } else if (!isConfirmed(member.id(), endpoint)) {
      candidateEndpoints.put(member.id(), endpoint);
    }
  }

  /** Alternates between the configured address and the candidate. Returns whether there is one. */
  boolean recordConnectFailure(int controllerId, Endpoint failedEndpoint) {
    Endpoint candidate = candidateEndpoints.get(controllerId);
    if (failedEndpoint.equals(candidate)) {
      confirmedEndpoints.remove(controllerId);
    } else if (candidate != null) {
      confirmedEndpoints.put(controllerId, candidate);
    }
    return candidate != null;
  }

  /** Ends the alternation if {@code controllerId} has answered at the candidate address. */
  void recordAnswer(int controllerId) {
    candidateEndpoints.remove(controllerId, confirmedEndpoints.get(controllerId));
  }

  void confirmEndpoint(int controllerId, Endpoint endpoint) {
    candidateEndpoints.remove(controllerId);
    confirmedEndpoints.put(controllerId, endpoint);
  }

  boolean isConfirmed(int controllerId, Endpoint endpoint) {
    return endpoint.equals(confirmedEndpoints.get(controllerId));
  }

  private @Nullable Endpoint findOverride(int controllerId) {
    Endpoint confirmed = confirmedEndpoints.get(controllerId);
    return confirmed != null ? confirmed : configuredEndpoints.get(controllerId);
  }
}
