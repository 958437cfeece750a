package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.controller.admin.AdminFixture;
import io.quorumlog.controller.leadership.BrokerTransitions;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.Worker;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DecisionPipelineTest {
  /** The changes of this many partitions exceed {@link Voter#MAX_ENTRY_BYTES}. */
  private static final int PARTITION_COUNT = 2_200_000;

  private static final UUID TOPIC_ID = new UUID(1, 1);

  @Test
  void fencesBrokerInSeveralEntriesIfOneIsTooSmall() {
    var fixture = new AdminFixture(Map.of());
    fixture.addBroker("", "first");
    fixture.addBroker("", "second");
    fixture.applyRecords(
        List.of(
            new MetadataRecord.CreateTopic(TOPIC_ID, "wide", Map.of()),
            new MetadataRecord.AddPartitions(
                TOPIC_ID,
                Collections.nCopies(
                    PARTITION_COUNT, new MetadataRecord.NewPartition(new int[] {0, 1}, 0, 0b11)))));
    List<byte[]> payloads = new ArrayList<>();
    List<Integer> entryCountsAtProgress = new ArrayList<>();
    var pipeline =
        new DecisionPipeline(
            createStub(Voter.class, arguments -> payloads.add((byte[]) arguments[1])),
            1,
            createStub(MetadataView.class, _ -> fixture.image),
            new PartitionChangeLog(createStub(Worker.class, _ -> fixture.image)),
            () -> entryCountsAtProgress.add(payloads.size()));
    var transitions = new BrokerTransitions(fixture.image, _ -> 0);
    transitions.changeState(fixture.image.getBroker(0), State.FENCED, 0);

    pipeline.appendRecords(ChangeCause.FENCING, transitions.buildRecords());

    assertThat(entryCountsAtProgress)
        .containsAll(IntStream.rangeClosed(0, payloads.size()).boxed().toList());
    ClusterImage image = fixture.image;
    for (byte[] payload : payloads) {
      assertThat(payload.length).isLessThanOrEqualTo(Voter.MAX_ENTRY_BYTES);
      assertThat(image.getBroker(0).state())
          .as("the state that a successor would find before the last entry")
          .isEqualTo(State.ACTIVE);
      image = image.applyBatch(image.getEndOffset() + 1, payload).image();
    }
    assertThat(image.getBroker(0).state()).isEqualTo(State.FENCED);
    assertThat(
            IntStream.range(0, PARTITION_COUNT)
                .map(image.getTopic(TOPIC_ID)::getLeaderId)
                .distinct())
        .containsExactly(1);
  }

  @Test
  void computesDeltaFromCommittedImageAfterEntryOfTheQuorum() {
    var fixture = new AdminFixture(Map.of());
    List<byte[]> payloads = new ArrayList<>();
    var pipeline =
        new DecisionPipeline(
            createStub(Voter.class, arguments -> payloads.add((byte[]) arguments[1])),
            1,
            createStub(MetadataView.class, _ -> fixture.image),
            new PartitionChangeLog(createStub(Worker.class, _ -> fixture.image)),
            () -> {});
    fixture.applyRecords(List.of());

    pipeline.appendRecords(List.of(new MetadataRecord.CreateTopic(TOPIC_ID, "next", Map.of())));

    // The loader applies the batch a second time unless its delta follows the committed image.
    assertThat(pipeline.findPendingDelta(payloads.getFirst()))
        .extracting(MetadataDelta::previousImage)
        .isSameAs(fixture.image);
  }

  private static <T> T createStub(Class<T> type, Function<Object[], Object> method) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, _, arguments) -> method.apply(arguments)));
  }
}
