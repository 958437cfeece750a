package io.quorumlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupPrefixCountsTest {
  @ParameterizedTest
  @CsvSource({
    "console-consumer-41873, console-consumer-",
    "anonymous.fa3c09de-51b2-4e0a-9d77-0c1f2e3d4b5a, anonymous.",
    "fa3c09de-51b2-4e0a-9d77-0c1f2e3d4b5a, ''",
    "billing, billing"
  })
  void extractsPrefixBeforeFirstWordWithDigit(String groupId, String expectedPrefix) {
    assertThat(GroupPrefixCounts.extractPrefix(groupId)).isEqualTo(expectedPrefix);
  }
}
