package io.quorumlog.broker.admin;

import io.quorumlog.metadata.BrokerRegistration;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The cluster as clients see it. Immutable.
 *
 * @param controllerId a live broker, to which admin clients send the requests that it forwards
 * @param liveBrokers the active and the shutting-down brokers, by id
 */
record ClusterDescription(
    String clusterId,
    int controllerId,
    List<BrokerRegistration> liveBrokers,
    IntSet liveBrokerIds) {}
