package io.quorumlog.broker.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.quorumlog.common.PartitionId;
import io.quorumlog.protocol.ClientIdentity;
import io.quorumlog.protocol.load.LoadReport.ClientTraffic;
import io.quorumlog.protocol.load.LoadReport.TopicTraffic;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private static final UUID TOPIC_ID = new UUID(1, 1);
  private static final PartitionId PARTITION = new PartitionId(TOPIC_ID, 3);

  private final LoadMeter meter = new LoadMeter();

  @Test
  void addsTheConnectionsOfOneClientAndCountsEachAsAReader() {
    meter.recordWrite(createIdentity("writer"), PARTITION, 10, 1000);
    meter.recordRead(createIdentity("reader"), PARTITION, 10, 1000);
    meter.recordRead(createIdentity("reader"), PARTITION, 4, 400);

    var builder =
        new ReportBuilder(meter.finishInterval(), Map.of(new PartitionId(TOPIC_ID, 5), 77L));

    TopicTraffic topic = builder.getTopics().getFirst();
    assertThat(topic.readerCount()).isEqualTo(2);
    assertThat(topic.partitionIndexes()).containsExactly(3, 5);
    assertThat(topic.recordsIn()).containsExactly(10, 0);
    assertThat(topic.bytesOut()).containsExactly(1400, 0);
    assertThat(topic.sizeBytes()).containsExactly(0, 77);
    List<ClientTraffic> clients = builder.listClients();
    assertThat(clients)
        .extracting(client -> client.identity().clientId())
        .containsExactly("reader", "writer");
    assertThat(clients.getFirst().readCounts()).containsExactly(2);
    assertThat(new ReportBuilder(meter.finishInterval(), Map.of()).getTopics()).isEmpty();
  }

  @Test
  void boundsTheClientsAndStillCountsTheirTraffic() {
    for (int index = 0; index < 2 * LoadMeter.MAX_CLIENT_ENTRY_COUNT; index++) {
      meter.recordWrite(createIdentity("client-" + index), PARTITION, 1, 100);
    }

    LoadMeter.Interval interval = meter.finishInterval();

    assertThat(interval.connections).hasSize(LoadMeter.MAX_CLIENT_ENTRY_COUNT / 2);
    var builder = new ReportBuilder(interval, Map.of());
    assertThat(builder.listClients()).hasSize(1000);
    assertThat(builder.getTopics().getFirst().batchesIn())
        .containsExactly(2L * LoadMeter.MAX_CLIENT_ENTRY_COUNT);
  }

  @Test
  void tracksFewerClientsIfTheirIdsAreLong() {
    for (int index = 0; index < LoadMeter.MAX_CLIENT_ENTRY_COUNT; index++) {
      meter.recordWrite(createIdentity("x".repeat(1000) + index), PARTITION, 1, 100);
    }

    assertThat(meter.finishInterval().connections).hasSizeLessThan(2500);
  }

  @Test
  void allocatesNothingForFurtherBatches() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    ClientIdentity client = createIdentity("client");
    meter.recordWrite(client, PARTITION, 1, 100);
    meter.recordRead(client, PARTITION, 1, 100);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int index = 0; index < 100_000; index++) {
      meter.recordWrite(client, PARTITION, 1, 100);
      meter.recordRead(client, PARTITION, 1, 100);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(10_000);
  }

  private static ClientIdentity createIdentity(String clientId) {
    return new ClientIdentity("User:alice", clientId, "10.0.0.1");
  }
}
