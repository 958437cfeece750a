package io.quorumlog.bench.lean;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.workload.TopicSet;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Spreads lean producers and groups over a few event loops. */
public final class LeanDriver implements Closeable {
  private static final String THREAD_NAME = "lean";

  private static final int TICK_MILLIS = 1;

  private final Traffic traffic;
  private final ClusterClient client;
  private final EventLoopGroup eventLoops;
  private final List<LeanLoop> loops = new ArrayList<>();
  private final Thread refreshThread;

  /** The topics of {@code traffic} must exist. */
  public LeanDriver(Traffic traffic, String bootstrapServers, int threadCount) throws IOException {
    this.traffic = traffic;
    client = new ClusterClient(bootstrapServers);
    LeaderTable leaders = new LeaderTable(traffic.topics, client);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory(THREAD_NAME, true), NioIoHandler.newFactory());
    for (int index = 0; index < threadCount; index++) {
      loops.add(
          new LeanLoop(
              eventLoops.next(),
              traffic,
              leaders,
              traffic.produceLatencies.createMeter(),
              traffic.endToEndLatencies.createMeter(),
              traffic.splitRandom()));
    }
    refreshThread =
        Thread.ofPlatform()
            .name(THREAD_NAME + "-metadata")
            .daemon()
            .start(leaders::refreshStaleTopics);
  }

  public void startClients() throws IOException {
    for (int loopIndex = 0;
        loopIndex < Math.min(loops.size(), traffic.producerCount);
        loopIndex++) {
      LeanLoop loop = loops.get(loopIndex);
      List<LeanProducer> producers = new ArrayList<>();
      for (int producerIndex = loopIndex;
          producerIndex < traffic.producerCount;
          producerIndex += loops.size()) {
        producers.add(
            new LeanProducer(
                loop, traffic.plan.firstProducerIndex() + producerIndex, client.initProducerId()));
      }
      loop.scheduleTask(0, () -> pollProducers(loop, producers));
    }
    List<String> names = traffic.plan.listOwnTopics().stream().map(TopicSet.Topic::name).toList();
    int fetcherCount = 0;
    for (int groupIndex = 0; groupIndex < traffic.workload.groupsPerTopic(); groupIndex++) {
      for (int start = 0; start < names.size(); start += traffic.workload.leanGroupsPerFetcher()) {
        startGroups(
            loops.get(fetcherCount++ % loops.size()),
            groupIndex,
            names.subList(
                start, Math.min(names.size(), start + traffic.workload.leanGroupsPerFetcher())));
      }
    }
    for (int index = 0; index < traffic.workload.globalGroups(); index++) {
      startGlobalFetcher(
          loops.get(fetcherCount++ % loops.size()), traffic.workload.groupsPerTopic() + index);
    }
  }

  @Override
  public void close() throws IOException {
    refreshThread.interrupt();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    client.close();
  }

  private static void pollProducers(LeanLoop loop, List<LeanProducer> producers) {
    long nowNanos = System.nanoTime();
    loop.scheduleTask(TICK_MILLIS, () -> pollProducers(loop, producers));
    producers.forEach(producer -> producer.pollSchedule(nowNanos));
  }

  /** Reads all of this shard's topics, without a group membership. */
  private void startGlobalFetcher(LeanLoop loop, int groupIndex) {
    loop.scheduleTask(
        0,
        () ->
            IntStream.range(0, traffic.topics.getPartitionCount())
                .filter(traffic.plan::isOwnPartition)
                .forEach(
                    new LeanFetcher(loop, "lean-global-" + groupIndex, groupIndex)
                        ::assignPartition));
  }

  /**
   * The groups share {@code membersPerGroup} fetchers, and one more connection to each of their
   * coordinators.
   */
  private void startGroups(LeanLoop loop, int groupIndex, List<String> topicNames) {
    traffic.unassignedMemberCount.addAndGet(topicNames.size());
    loop.scheduleTask(
        0,
        () -> {
          String clientId = "lean-" + traffic.getGroupId(topicNames.getFirst(), groupIndex);
          List<LeanFetcher> fetchers =
              IntStream.range(0, traffic.workload.membersPerGroup())
                  .mapToObj(index -> new LeanFetcher(loop, clientId + "-" + index, groupIndex))
                  .toList();
          Map<Integer, LeanConnection> connections = new HashMap<>();
          for (String topicName : topicNames) {
            new LeanGroup(
                    loop,
                    fetchers,
                    brokerId ->
                        connections.computeIfAbsent(
                            brokerId,
                            _ ->
                                new LeanConnection(
                                    loop, clientId, brokerId, LeanGroup.REQUEST_TIMEOUT)),
                    topicName,
                    groupIndex)
                .findCoordinator();
          }
        });
  }
}
