package io.quorumlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;

class ClusterImagePropertiesTest {
  private static final int BATCH_COUNT = 50;

  @Property(tries = 40, shrinking = ShrinkingMode.OFF)
  void imageAndBrokerIndexMatchPlainCollections(@ForAll long seed) {
    var history = new RandomHistory(seed);
    ClusterImage image = ClusterImages.createEmpty();
    for (int offset = 0; offset < 4 * BATCH_COUNT; offset++) {
      image = applyPayload(image, MetadataBatches.encode(history.generateBatch())).image();
    }

    assertThat(image.getTopics()).hasSize(history.expectedNames.size());
    List<PartitionId> partitionIds = new ArrayList<>();
    for (var entry : history.expectedPartitions.entrySet()) {
      TopicImage topic = image.getTopic(history.expectedNames.get(entry.getKey()));
      assertThat(topic).isSameAs(image.getTopic(entry.getKey()));
      assertThat(
              IntStream.range(0, topic.getPartitionCount()).mapToObj(topic::getPartition).toList())
          .isEqualTo(entry.getValue());
      assertThat(topic.listReassigningPartitions())
          .isEqualTo(
              IntStream.range(0, topic.getPartitionCount())
                  .filter(index -> entry.getValue().get(index).reassignment() != null)
                  .boxed()
                  .toList());
      IntStream.range(0, topic.getPartitionCount())
          .forEach(index -> partitionIds.add(new PartitionId(topic.getId(), index)));
    }
    assertThat(image.getPartitionCount()).isEqualTo(partitionIds.size());
    for (int brokerId : IntStream.range(0, RandomHistory.BROKER_COUNT).toArray()) {
      assertThat(image.listPartitionsOfBroker(brokerId))
          .isEqualTo(
              partitionIds.stream()
                  .filter(
                      id ->
                          history
                                  .expectedPartitions
                                  .get(id.topicId())
                                  .get(id.partitionIndex())
                                  .getReplicaBit(brokerId)
                              != 0)
                  .toList());
    }
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void imageOfOneBrokerAnswersLikeTheFullImage(@ForAll long seed) {
    var history = new RandomHistory(seed);
    ClusterImage expected = ClusterImages.createEmpty();
    ClusterImage image = ClusterImages.createEmptyForBroker(1);
    for (int offset = 0; offset < 2 * BATCH_COUNT; offset++) {
      byte[] payload = MetadataBatches.encode(history.generateBatch());
      Set<PartitionId> ownPartitions = new HashSet<>(expected.listPartitionsOfBroker(1));
      MetadataDelta fullDelta = applyPayload(expected, payload);
      expected = fullDelta.image();
      ownPartitions.addAll(expected.listPartitionsOfBroker(1));
      MetadataDelta delta = applyPayload(image, payload);
      assertThat(ClusterImages.compareImages(image, delta.image())).isEqualTo(delta);
      assertThat(delta.changedPartitions())
          .isEqualTo(
              fullDelta.changedPartitions().stream().filter(ownPartitions::contains).toList());
      image =
          offset == BATCH_COUNT
              ? MetadataSnapshots.decode(offset + 1L, MetadataSnapshots.encode(expected), image)
              : delta.image();
    }
    assertThat(image.listReplicaHolders()).isEqualTo(expected.listReplicaHolders());
    for (int brokerId = 0; brokerId < RandomHistory.BROKER_COUNT; brokerId++) {
      assertThat(image.listPartitionsOfBroker(brokerId))
          .isEqualTo(expected.listPartitionsOfBroker(brokerId));
    }
  }

  /**
   * A node that resumes from any snapshot, over any older state, ends up like one that replayed.
   */
  @Property(tries = 15, shrinking = ShrinkingMode.OFF)
  void snapshotPlusSuffixEqualsFullReplay(@ForAll long seed) {
    var history = new RandomHistory(seed);
    List<byte[]> payloads = new ArrayList<>();
    List<ClusterImage> images = new ArrayList<>(List.of(ClusterImages.createEmpty()));
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      payloads.add(MetadataBatches.encode(history.generateBatch()));
      images.add(applyPayload(images.getLast(), payloads.getLast()).image());
    }

    ClusterImage expected = images.getLast();
    for (int endOffset = 0; endOffset <= BATCH_COUNT; endOffset++) {
      ClusterImage image =
          MetadataSnapshots.decode(
              endOffset,
              MetadataSnapshots.encode(images.get(endOffset)),
              images.get(endOffset / 2));
      for (byte[] payload : payloads.subList(endOffset, BATCH_COUNT)) {
        image = applyPayload(image, payload).image();
      }
      assertThat(ClusterImages.compareImages(expected, image))
          .isEqualTo(
              new MetadataDelta(expected, image, List.of(), List.of(), List.of(), List.of()));
      assertThat(image.getLastBrokerEpoch()).isEqualTo(expected.getLastBrokerEpoch());
      assertThat(MetadataSnapshots.encode(image)).isEqualTo(MetadataSnapshots.encode(expected));
      assertThat(MetadataSnapshots.haveSameContents(image, expected)).isTrue();
      assertThat(image.listPartitionsOfBroker(1)).isEqualTo(expected.listPartitionsOfBroker(1));
    }
  }

  @Property(tries = 40, shrinking = ShrinkingMode.OFF)
  void comparisonFindsTheIncrementalDeltaAndOlderImagesStayUnchanged(@ForAll long seed) {
    var history = new RandomHistory(seed);
    ClusterImage image = ClusterImages.createEmpty();
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      byte[] previousSnapshot = MetadataSnapshots.encode(image);
      MetadataDelta delta = applyPayload(image, MetadataBatches.encode(history.generateBatch()));

      assertThat(ClusterImages.compareImages(image, delta.image())).isEqualTo(delta);
      assertThat(MetadataSnapshots.encode(image)).isEqualTo(previousSnapshot);
      assertThat(MetadataSnapshots.haveSameContents(image, delta.image()))
          .isEqualTo(Arrays.equals(MetadataSnapshots.encode(delta.image()), previousSnapshot));
      if (!delta.equals(
          new MetadataDelta(image, delta.image(), List.of(), List.of(), List.of(), List.of()))) {
        assertThat(MetadataSnapshots.encode(delta.image())).isNotEqualTo(previousSnapshot);
      }
      image = delta.image();
    }
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void groupedSnapshotKeepsEveryPartition(@ForAll long seed) {
    var history = new RandomHistory(seed);
    ClusterImage image = ClusterImages.createEmpty();
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      image = applyPayload(image, MetadataBatches.encode(history.generateBatch())).image();
    }
    var upgrade = new MetadataRecord.SetFeatureLevel(FeatureLevels.GROUPS_PARTITIONS);
    byte[] snapshot = MetadataSnapshots.encode(image.applyRecords(1, List.of(upgrade)).image());

    ClusterImage decoded = MetadataSnapshots.decode(1, snapshot, ClusterImages.createEmpty());

    history.expectedPartitions.forEach(
        (topicId, states) ->
            assertThat(
                    IntStream.range(0, states.size())
                        .mapToObj(decoded.getTopic(topicId)::getPartition))
                .containsExactlyElementsOf(states));
    assertThat(MetadataSnapshots.encode(decoded)).isEqualTo(snapshot);
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void groupsOfDeltaDescribeEachChangedPartitionOnce(@ForAll long seed) {
    var history = new RandomHistory(seed);
    ClusterImage image = ClusterImages.createEmpty();
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      MetadataDelta delta = applyPayload(image, MetadataBatches.encode(history.generateBatch()));
      List<PartitionId> visitedIds = new ArrayList<>();
      delta.visitChangedGroups(
          (previous, group) -> {
            assertThat(previous).isEqualTo(delta.previousImage().getPartition(group.getFirstId()));
            assertThat(group.state()).isEqualTo(delta.image().getPartition(group.getFirstId()));
            for (PartitionId id : group.listPartitionIds()) {
              assertThat(clearEpochs(delta.previousImage().getPartition(id)))
                  .isEqualTo(clearEpochs(previous));
              assertThat(clearEpochs(delta.image().getPartition(id)))
                  .isEqualTo(clearEpochs(group.state()));
              visitedIds.add(id);
            }
          });

      List<PartitionId> expectedIds = new ArrayList<>();
      history.expectedPartitions.forEach(
          (topicId, states) ->
              IntStream.range(0, states.size())
                  .mapToObj(index -> new PartitionId(topicId, index))
                  .filter(
                      id ->
                          !states
                              .get(id.partitionIndex())
                              .equals(delta.previousImage().getPartition(id)))
                  .forEach(expectedIds::add));
      List<PartitionId> changedIds = delta.changedPartitions();
      assertThat(changedIds).isEqualTo(expectedIds);
      assertThat(IntStream.range(0, changedIds.size()).mapToObj(changedIds::get).toList())
          .isEqualTo(expectedIds);
      assertThat(visitedIds).hasSameSizeAs(expectedIds);
      assertThat(new HashSet<>(visitedIds)).isEqualTo(new HashSet<>(expectedIds));
      image = delta.image();
    }
  }

  private static @Nullable PartitionState clearEpochs(@Nullable PartitionState state) {
    return state == null
        ? null
        : new PartitionState(
            state.replicas(),
            state.leaderId(),
            0,
            0,
            state.isrMask(),
            state.elrMask(),
            state.unverifiedMask(),
            state.reassignment());
  }

  @Property(tries = 100, shrinking = ShrinkingMode.OFF)
  void batchEncodingEqualsTheOneDerivedFromTheRecordDeclarations(@ForAll long seed) {
    record Batch(int version, List<MetadataRecord> records) {}
    List<MetadataRecord> records = new RandomHistory(seed).generateBatch();
    byte[] expected =
        WireCodec.forType(Batch.class).encodeStored(new Batch(1, records), FeatureLevels.LATEST);

    assertThat(MetadataBatches.encode(records)).isEqualTo(expected);
    assertThat(MetadataBatches.encode(MetadataBatches.decode(expected))).isEqualTo(expected);
  }

  private static MetadataDelta applyPayload(ClusterImage image, byte[] payload) {
    return image.applyBatch(image.getEndOffset() + 1, payload);
  }
}
