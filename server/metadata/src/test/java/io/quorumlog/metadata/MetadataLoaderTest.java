package io.quorumlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.metadata.MetadataRecord.AddPartitions;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.CreateTopic;
import io.quorumlog.metadata.MetadataRecord.DeleteTopic;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MetadataLoaderTest {
  private static final UUID FIRST_ID = new UUID(1, 1);
  private static final UUID SECOND_ID = new UUID(2, 2);

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      simulator.addMachine("node").startProcess().createEventLoop("main");
  private final MetadataLoader loader = new MetadataLoader(loop);

  @Test
  void completesEachWaiterOnceAndAfterTheListeners() {
    List<String> events = new ArrayList<>();
    long timeoutNanos = Duration.ofSeconds(1).toNanos();
    loader.addListener(
        _ -> loader.waitForOffset(1, timeoutNanos, reached -> events.add("nested " + reached)));
    loader.addListener(_ -> events.add("listener"));
    loader.waitForOffset(2, timeoutNanos, reached -> events.add("second " + reached));
    loader.waitForOffset(1, timeoutNanos, reached -> events.add("first " + reached));

    loader.applyEntry(0, new byte[0]);
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(events).containsExactly("listener", "first true", "nested true", "second false");
  }

  @Test
  void refusesAGapInTheLog() {
    assertThatThrownBy(() -> loader.applyEntry(1, new byte[0]))
        .isInstanceOf(InvariantViolationException.class)
        .hasMessageContaining("offset=1");
  }

  @Test
  void invalidBatchLeavesNothingApplied() {
    createTopic(loader, FIRST_ID, "orders");
    byte[] previousSnapshot = MetadataSnapshots.encode(loader.getImage());
    var validChange = new PartitionChange(0, 2, true, 0b10, 0, 0);
    var changeWithoutEpoch = new PartitionChange(0, 1, false, 0b01, 0, 0);

    assertThatThrownBy(
            () ->
                applyRecords(
                    loader,
                    new ChangePartitions(FIRST_ID, List.of(validChange, changeWithoutEpoch))))
        .isInstanceOf(InvariantViolationException.class);
    assertThat(MetadataSnapshots.encode(loader.getImage())).isEqualTo(previousSnapshot);
  }

  /** A snapshot replaces everything: it removes what it lacks, and restores the epoch counter. */
  @Test
  void snapshotRemovesAbsentObjectsAndKeepsUnchangedTopics() {
    var source = new MetadataLoader(loop);
    for (MetadataLoader node : List.of(source, loader)) {
      createTopic(node, FIRST_ID, "deleted");
      createTopic(node, SECOND_ID, "kept");
    }
    var endpoint = new Endpoint("broker", 9092);
    applyRecords(
        source,
        new DeleteTopic(FIRST_ID),
        new MetadataRecord.RegisterBroker(
            new BrokerRegistration(
                1,
                9,
                FIRST_ID,
                SECOND_ID,
                endpoint,
                endpoint,
                "",
                BrokerRegistration.State.FENCED,
                0,
                false)),
        new MetadataRecord.UnregisterBroker(1));
    Supplier<byte[]> snapshot = source.captureSnapshot();
    applyRecords(source, new DeleteTopic(SECOND_ID));
    ClusterImage previous = loader.getImage();
    List<MetadataDelta> deltas = new ArrayList<>();
    loader.addListener(deltas::add);

    loader.loadSnapshot(3, snapshot.get());

    assertThat(deltas)
        .containsExactly(
            new MetadataDelta(
                previous, loader.getImage(), List.of(), List.of(), List.of(), List.of(FIRST_ID)));
    assertThat(loader.getImage().getTopic("kept")).isSameAs(previous.getTopic("kept"));
    assertThat(loader.getImage().getLastBrokerEpoch()).isEqualTo(9);
  }

  @Test
  void refusesUnknownFormatVersions() {
    byte[] version2 = {4, 0};

    assertThatThrownBy(() -> loader.applyEntry(0, version2))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("version=2");
    assertThatThrownBy(() -> loader.loadSnapshot(1, new byte[] {12, 0}))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContainingAll("tag=6", "newer release");
  }

  @Test
  void everyConfigurationDefaultIsValid() {
    assertThat(TopicConfigCatalog.getKeys())
        .isNotEmpty()
        .allMatch(key -> key.findValueError(key.getDefaultValue()) == null);
  }

  private static void createTopic(MetadataLoader node, UUID topicId, String name) {
    applyRecords(
        node,
        new CreateTopic(topicId, name, Map.of()),
        new AddPartitions(topicId, List.of(new NewPartition(new int[] {1, 2}, 1, 0b11))));
  }

  private static void applyRecords(MetadataLoader node, MetadataRecord... records) {
    node.applyEntry(node.getImage().getEndOffset(), MetadataBatches.encode(List.of(records)));
  }
}
