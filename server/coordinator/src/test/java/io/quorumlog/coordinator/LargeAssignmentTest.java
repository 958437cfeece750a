package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Uuids;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.runtime.MemoryBudget;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class LargeAssignmentTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();

  /** The member's record holds each topic id twice, which exceeds the limit of other records. */
  @Test
  void assignsPatternOverVeryManyTopics() {
    int topicCount = 230_000;
    fixture.machine.setMemoryBudget(new MemoryBudget(16L << 30, 16L << 30));
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();
    var random = new SplittableRandom(1);
    for (int firstIndex = 0; firstIndex < topicCount; firstIndex += 10_000) {
      fixture.applyMetadata(
          IntStream.range(firstIndex, firstIndex + 10_000)
              .boxed()
              .flatMap(
                  index -> {
                    UUID id = Uuids.createRandomUuid(random);
                    return Stream.of(
                        new MetadataRecord.CreateTopic(id, "t" + index, Map.of()),
                        CoordinatorFixture.createPartitions(id, 1));
                  })
              .toArray(MetadataRecord[]::new));
    }
    ConsumerClient member = new ConsumerClient(fixture, "member");
    member.topicNames = List.of();
    member.topicRegex = "t.*";

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    fixture.runForMillis(10_000);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.countPartitions()).isEqualTo(topicCount);
  }
}
