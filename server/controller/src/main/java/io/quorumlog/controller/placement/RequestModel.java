package io.quorumlog.controller.placement;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Estimates the requests per second of the clients, and how other leaders would change them. */
final class RequestModel {
  private final Map<TopicModel, List<ClientModel>> clientsByTopic = new HashMap<>();

  /** The part of a topic's batches that each leader receives, as of its last accepted move. */
  private final Map<TopicModel, Int2DoubleMap> sharesByTopic = new HashMap<>();

  /** The batches per second that a client exchanges with each broker, computed on demand. */
  private final IdentityHashMap<ClientModel, Int2DoubleMap> ratesByClient = new IdentityHashMap<>();

  /**
   * The requests of an application's clients at present, and if its home brokers led its topics.
   */
  record FanOut(int brokerCount, double requestRate, double homeRequestRate) {
    double getSavedRate() {
      return requestRate - homeRequestRate;
    }
  }

  RequestModel(List<ClientModel> clients) {
    for (ClientModel client : clients) {
      for (TopicModel topic : client.batchRates().keySet()) {
        clientsByTopic.computeIfAbsent(topic, _ -> new ArrayList<>()).add(client);
        sharesByTopic.computeIfAbsent(topic, RequestModel::computeLeaderShares);
      }
    }
  }

  FanOut estimateFanOut(Application application) {
    Set<TopicModel> topics = new HashSet<>(application.topics);
    Set<Integer> leaderIds = new HashSet<>();
    double requestRate = 0;
    double homeRequestRate = 0;
    for (ClientModel client : application.clients) {
      Int2DoubleMap rates = sumRatesByBroker(client, topics::contains);
      leaderIds.addAll(rates.keySet());
      requestRate += rates.values().doubleStream().map(client::computeRequestRate).sum();
      // An even spread batches worst, so the saving is never overestimated.
      int homeCount = Math.max(1, Math.min(rates.size(), application.homeBrokers.size()));
      homeRequestRate +=
          homeCount * client.computeRequestRate(rates.values().doubleStream().sum() / homeCount);
    }
    return new FanOut(leaderIds.size(), requestRate, homeRequestRate);
  }

  /** Returns the requests that all clients save by the move of {@code topic} that the model has. */
  double estimateSavedRate(TopicModel topic) {
    Int2DoubleOpenHashMap shareChanges = new Int2DoubleOpenHashMap(computeLeaderShares(topic));
    getShares(topic).forEach((leaderId, share) -> shareChanges.addTo(leaderId, -share));
    double savedRate = 0;
    for (ClientModel client : clientsByTopic.getOrDefault(topic, List.of())) {
      Int2DoubleMap rates =
          ratesByClient.computeIfAbsent(client, _ -> sumRatesByBroker(client, _ -> true));
      double topicRate = client.batchRates().getOrDefault(topic, 0.0);
      for (Int2DoubleMap.Entry change : shareChanges.int2DoubleEntrySet()) {
        double rate = rates.get(change.getIntKey());
        savedRate +=
            client.computeRequestRate(rate)
                - client.computeRequestRate(
                    Math.max(0, rate + change.getDoubleValue() * topicRate));
      }
    }
    return savedRate;
  }

  /** Makes the present leaders of {@code topic} the base of further estimates. */
  void acceptMove(TopicModel topic) {
    sharesByTopic.put(topic, computeLeaderShares(topic));
    clientsByTopic.getOrDefault(topic, List.of()).forEach(ratesByClient::remove);
  }

  private Int2DoubleMap sumRatesByBroker(ClientModel client, Predicate<TopicModel> isIncluded) {
    var rates = new Int2DoubleOpenHashMap();
    client
        .batchRates()
        .forEach(
            (topic, rate) -> {
              if (isIncluded.test(topic)) {
                getShares(topic).forEach((leaderId, share) -> rates.addTo(leaderId, share * rate));
              }
            });
    return rates;
  }

  private Int2DoubleMap getShares(TopicModel topic) {
    return sharesByTopic.getOrDefault(topic, Int2DoubleMaps.EMPTY_MAP);
  }

  private static Int2DoubleMap computeLeaderShares(TopicModel topic) {
    var shares = new Int2DoubleOpenHashMap(2);
    for (int index = 0; topic.batchRate > 0 && index < topic.replicas.length; index++) {
      shares.addTo(topic.replicas[index][0], topic.traffic.batchRates()[index] / topic.batchRate);
    }
    return shares;
  }
}
