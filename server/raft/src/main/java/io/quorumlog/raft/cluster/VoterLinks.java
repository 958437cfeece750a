package io.quorumlog.raft.cluster;

import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Network;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A node's links to a changing set of controllers. */
public final class VoterLinks<M> {
  private final Network network;
  private final ActiveClock clock;
  private final VoterLink.Protocol<M> protocol;
  private final VoterLink.Listener<M> listener;

  /**
   * Replaced as a whole, because a listener may change the set while the links are being visited.
   */
  private SortedMap<Integer, VoterLink<M>> links = new TreeMap<>();

  private Map<Integer, Endpoint> endpoints = Map.of();

  public VoterLinks(
      Network network,
      ActiveClock clock,
      VoterLink.Protocol<M> protocol,
      VoterLink.Listener<M> listener) {
    this.network = network;
    this.clock = clock;
    this.protocol = protocol;
    this.listener = listener;
  }

  public Set<Integer> getIds() {
    return links.keySet();
  }

  public @Nullable VoterLink<M> findLink(int controllerId) {
    return links.get(controllerId);
  }

  public @Nullable Endpoint findEndpoint(int controllerId) {
    return endpoints.get(controllerId);
  }

  /** Opens and closes links to match {@code newEndpoints}, and returns whether any has changed. */
  public boolean setEndpoints(SortedMap<Integer, Endpoint> newEndpoints) {
    if (newEndpoints.equals(endpoints)) {
      return false;
    }
    SortedMap<Integer, VoterLink<M>> obsoleteLinks = new TreeMap<>(links);
    SortedMap<Integer, VoterLink<M>> newLinks = new TreeMap<>();
    newEndpoints.forEach(
        (id, endpoint) ->
            newLinks.put(
                id,
                endpoint.equals(endpoints.get(id))
                    ? Objects.requireNonNull(obsoleteLinks.remove(id))
                    : new VoterLink<>(network, clock, protocol, id, endpoint, listener)));
    links = newLinks;
    endpoints = newEndpoints;
    obsoleteLinks.values().forEach(VoterLink::closeLink);
    newLinks.values().forEach(VoterLink::openConnection);
    return true;
  }

  public void sendKeepalives() {
    links.values().forEach(VoterLink::sendKeepalive);
  }

  public void handleTick() {
    links.values().forEach(VoterLink::handleTick);
  }
}
