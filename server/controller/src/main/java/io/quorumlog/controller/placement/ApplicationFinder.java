package io.quorumlog.controller.placement;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Groups topics by their clients. Each client in turn merges the small groups that it uses into the
 * one that it uses most. Writers come before readers, and clients with few topics before those with
 * many. Two large groups are never merged, so a mirror or an audit consumer joins nothing.
 */
final class ApplicationFinder {
  /** The clients of a group this small talk to few brokers wherever its topics are. */
  private static final int MAX_SMALL_GROUP_SIZE = 6;

  /** A client that uses more of the cluster's load than this gains nothing from any layout. */
  private static final double MAX_LOAD_SHARE = 0.75;

  /** A writer's use of a topic is incidental below this part of its usual share of a topic. */
  private static final double MIN_RELATIVE_SHARE = 0.4;

  private final Map<TopicModel, Application> groupsByTopic = new LinkedHashMap<>();
  private final Map<TopicModel, Double> writeRates = new HashMap<>();
  private final Predicate<TopicModel> isEligible;

  private record Candidate(ClientModel client, List<TopicModel> topics) {}

  private ApplicationFinder(Predicate<TopicModel> isEligible) {
    this.isEligible = isEligible;
  }

  /** Returns the groups of at least two of the topics that {@code isEligible} accepts. */
  static List<Application> findApplications(
      ClusterModel model, List<ClientModel> clients, Predicate<TopicModel> isEligible) {
    var finder = new ApplicationFinder(isEligible);
    for (ClientModel client : clients) {
      if (client.isWriter()) {
        client
            .batchRates()
            .forEach((topic, rate) -> finder.writeRates.merge(topic, rate, Double::sum));
      }
    }
    double maxLoad = MAX_LOAD_SHARE * sumLoads(model.topics);
    List<Candidate> candidates =
        clients.stream()
            .filter(client -> client.batchRates().size() > 1)
            .map(client -> new Candidate(client, finder.listRegularTopics(client)))
            .filter(
                candidate -> candidate.topics.size() > 1 && sumLoads(candidate.topics) <= maxLoad)
            // The topic count is rounded, because sampling noise in it must not change the order.
            .sorted(
                Comparator.<Candidate, Boolean>comparing(candidate -> !candidate.client.isWriter())
                    .thenComparingInt(candidate -> Integer.highestOneBit(candidate.topics.size()))
                    .thenComparing(candidate -> candidate.client.name()))
            .toList();
    candidates.forEach(finder::mergeGroups);
    List<ClientModel> groupedClients = candidates.stream().map(Candidate::client).toList();
    finder.moveTopicsToWriters(groupedClients);
    groupedClients.forEach(client -> finder.findMainGroup(client).clients.add(client));
    return finder.groupsByTopic.values().stream()
        .distinct()
        .filter(group -> group.topics.size() > 1 && !group.clients.isEmpty())
        .toList();
  }

  /** A writer's usual share is the mean of its shares of its topics, weighted by its traffic. */
  private List<TopicModel> listRegularTopics(ClientModel client) {
    List<TopicModel> topics = client.batchRates().keySet().stream().filter(isEligible).toList();
    if (!client.isWriter()) {
      return topics;
    }
    ToDoubleFunction<TopicModel> rate = topic -> client.batchRates().getOrDefault(topic, 0.0);
    ToDoubleFunction<TopicModel> share =
        topic -> rate.applyAsDouble(topic) / writeRates.getOrDefault(topic, 1.0);
    double usualShare =
        topics.stream()
                .mapToDouble(topic -> rate.applyAsDouble(topic) * share.applyAsDouble(topic))
                .sum()
            / topics.stream().mapToDouble(rate).sum();
    return topics.stream()
        .filter(topic -> share.applyAsDouble(topic) >= MIN_RELATIVE_SHARE * usualShare)
        .toList();
  }

  private void mergeGroups(Candidate candidate) {
    Map<Application, Integer> usedCounts = new LinkedHashMap<>();
    for (TopicModel topic : candidate.topics) {
      usedCounts.merge(
          groupsByTopic.computeIfAbsent(topic, ApplicationFinder::createGroup), 1, Integer::sum);
    }
    // A large group of which the client uses little belongs to other clients.
    usedCounts.entrySet().removeIf(use -> 2 * use.getValue() <= use.getKey().topics.size());
    if (usedCounts.isEmpty()) {
      return;
    }
    Application largest =
        Collections.max(usedCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
    for (Application group : usedCounts.keySet()) {
      if (!group.equals(largest) && group.topics.size() <= MAX_SMALL_GROUP_SIZE) {
        group.topics.forEach(topic -> groupsByTopic.put(topic, largest));
        largest.topics.addAll(group.topics);
      }
    }
  }

  /** Corrects the first choice: a topic joins the group whose clients together write most of it. */
  private void moveTopicsToWriters(List<ClientModel> clients) {
    Map<TopicModel, Map<Application, Double>> ratesByTopic = new HashMap<>();
    for (ClientModel client : clients) {
      if (client.isWriter()) {
        Application group = findMainGroup(client);
        client
            .batchRates()
            .forEach(
                (topic, rate) ->
                    ratesByTopic
                        .computeIfAbsent(topic, _ -> new HashMap<>())
                        .merge(group, rate, Double::sum));
      }
    }
    groupsByTopic.values().forEach(group -> group.topics.clear());
    groupsByTopic.replaceAll(
        (topic, group) ->
            ratesByTopic.getOrDefault(topic, Map.of()).entrySet().stream()
                .filter(rate -> 2 * rate.getValue() > writeRates.getOrDefault(topic, 0.0))
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(group));
    groupsByTopic.forEach((topic, group) -> group.topics.add(topic));
  }

  /** Returns the group with which {@code client}, which has a grouped topic, has most traffic. */
  private Application findMainGroup(ClientModel client) {
    Map<Application, Double> rates = new LinkedHashMap<>();
    client
        .batchRates()
        .forEach(
            (topic, rate) -> {
              Application group = groupsByTopic.get(topic);
              if (group != null) {
                rates.merge(group, rate, Double::sum);
              }
            });
    return Collections.max(rates.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private static Application createGroup(TopicModel topic) {
    var group = new Application();
    group.topics.add(topic);
    return group;
  }

  private static double sumLoads(List<TopicModel> topics) {
    return topics.stream().mapToDouble(topic -> topic.leaderLoad).sum();
  }
}
