package io.quorumlog.controller.placement;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Topics that the same clients use, and the brokers that should lead them. */
final class Application {
  final List<TopicModel> topics = new ArrayList<>();
  final List<ClientModel> clients = new ArrayList<>();

  /** As many brokers as its share of the cluster's load needs. Set by {@link HomeAssigner}. */
  final Set<BrokerModel> homeBrokers = new LinkedHashSet<>();

  final Set<Integer> homeCells = new HashSet<>();
}
