package io.quorumlog.raft.cluster;

import io.quorumlog.common.Endpoint;
import java.util.Map;

/**
 * What a controller tells other nodes about the quorum.
 *
 * @param voters the latest voter set that the controller knows, which may be uncommitted
 * @param connectedEndpoints the voters to which the controller is connected, each at the address
 *     that the voter itself advertises
 */
public record VoterReport(VoterSet voters, Map<Integer, Endpoint> connectedEndpoints) {}
