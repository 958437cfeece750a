package io.quorumlog.coordinator.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatternMatchesTest {
  private final PatternMatches matches = new PatternMatches();
  private ClusterImage image = ClusterImages.createEmpty();

  @Test
  void matchesEachNameOnceForEachExpression() {
    IntStream.range(0, 4000).forEach(index -> createTopic(index, "topic-" + index));
    for (int round = 0; round < 3; round++) {
      createTopic(4000 + round, "new-" + round);
      for (int index = 0; index < 20; index++) {
        assertThat(findTopicNames("topic-%d|new-.*".formatted(index))).hasSize(2 + round);
      }
    }

    assertThat(matches.getMatchCount()).isEqualTo(20 * 4003);
  }

  @Test
  void followsDeletionAndRecreationThatAnotherExpressionSaw() {
    createTopic(1, "orders");
    createTopic(2, "other");
    assertThat(findTopicNames("o.*")).containsExactlyInAnyOrder("orders", "other");
    applyRecord(new MetadataRecord.DeleteTopic(new UUID(1, 1)));
    applyRecord(new MetadataRecord.DeleteTopic(new UUID(1, 2)));
    assertThat(findTopicNames(".*")).isEmpty();
    createTopic(3, "orders");

    assertThat(findTopicNames("o.*")).containsExactly("orders");
  }

  private List<String> findTopicNames(String regex) {
    return matches.findTopicNames(regex, image, image.getEndOffset());
  }

  private void createTopic(int number, String name) {
    applyRecord(new MetadataRecord.CreateTopic(new UUID(1, number), name, Map.of()));
  }

  private void applyRecord(MetadataRecord record) {
    image = image.applyRecords(image.getEndOffset() + 1, List.of(record)).image();
  }
}
