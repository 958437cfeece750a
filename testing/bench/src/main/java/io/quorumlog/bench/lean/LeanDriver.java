package io.quorumlog.bench.lean;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.load.Traffic;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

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
        producers.add(new LeanProducer(loop, producerIndex, client.initProducerId()));
      }
      loop.scheduleTask(0, () -> pollProducers(loop, producers));
    }
    List<String> names = traffic.topics.getNames();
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

  /** The groups share one fetcher, and one more connection to each of their coordinators. */
  private void startGroups(LeanLoop loop, int groupIndex, List<String> topicNames) {
    traffic.unassignedMemberCount.addAndGet(topicNames.size());
    loop.scheduleTask(
        0,
        () -> {
          LeanFetcher fetcher = new LeanFetcher(loop, groupIndex);
          Map<Integer, LeanConnection> connections = new HashMap<>();
          for (String topicName : topicNames) {
            new LeanGroup(
                    loop,
                    fetcher,
                    brokerId ->
                        connections.computeIfAbsent(
                            brokerId,
                            _ -> new LeanConnection(loop, brokerId, LeanGroup.REQUEST_TIMEOUT)),
                    topicName,
                    groupIndex)
                .findCoordinator();
          }
        });
  }
}
