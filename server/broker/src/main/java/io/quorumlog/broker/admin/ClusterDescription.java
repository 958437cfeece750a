package io.quorumlog.broker.admin;

import io.quorumlog.metadata.BrokerRegistration;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The cluster as the clients of one listener see it. Immutable.
 *
 * @param controllerId a live broker, to which admin clients send the requests that it forwards
 * @param liveBrokers the active and the shutting-down brokers that have the listener, by id
 */
record ClusterDescription(
    String listenerName,
    String clusterId,
    int controllerId,
    List<BrokerRegistration> liveBrokers,
    IntSet liveBrokerIds) {}
