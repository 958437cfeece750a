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

  @Test
  void resolvesExpensiveExpressionInStepsWhileTopicsChange() {
    IntStream.range(0, 200).forEach(index -> createTopic(index, "topic-" + index));
    String regex = "topic-.{1,1000}";
    PatternMatches.Resolution resolution = matches.new Resolution(List.of(regex));

    assertThat(resolution.runStep(image, image.getEndOffset())).isFalse();
    assertThat(matches.getMatchCount()).isBetween(1L, 40L);

    IntStream.range(0, 100)
        .forEach(index -> applyRecord(new MetadataRecord.DeleteTopic(new UUID(1, index))));
    IntStream.range(0, 50).forEach(index -> createTopic(200 + index, "topic-" + index));
    assertThat(findTopicNames("topic-7")).containsExactly("topic-7");
    completeResolution(resolution);
    assertThat(resolution.getTopicNames(regex)).hasSize(150).doesNotHaveDuplicates();
  }

  private List<String> findTopicNames(String regex) {
    PatternMatches.Resolution resolution = matches.new Resolution(List.of(regex));
    completeResolution(resolution);
    return resolution.getTopicNames(regex);
  }

  private void completeResolution(PatternMatches.Resolution resolution) {
    for (int stepCount = 0; !resolution.runStep(image, image.getEndOffset()); stepCount++) {
      assertThat(stepCount).isLessThan(1000);
    }
  }

  private void createTopic(int number, String name) {
    applyRecord(new MetadataRecord.CreateTopic(new UUID(1, number), name, Map.of()));
  }

  private void applyRecord(MetadataRecord record) {
    image = image.applyRecords(image.getEndOffset() + 1, List.of(record)).image();
  }
}
