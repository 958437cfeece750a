package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.junit.jupiter.api.Test;

class ResponseTablesTest {
  /** An ordinary insertion of this many equal keys takes days. */
  @Test
  void keepsOrderAndKeysOfCollidingElements() {
    List<DeletableTopicResult> results =
        IntStream.range(0, 100_000)
            .mapToObj(
                index -> new DeletableTopicResult().setName("a").setErrorMessage("number " + index))
            .toList();
    var response = new DeleteTopicsResponseData();

    ResponseTables.fillByName(
        response.responses(), results, DeletableTopicResult::name, DeletableTopicResult::setName);

    assertThat(List.copyOf(response.responses()))
        .isEqualTo(results)
        .allMatch(result -> result.name().equals("a"));
  }
}
