package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ResponseErrorsTest {
  private final List<Errors> errors = new ArrayList<>();

  @Test
  void findsTheErrorOfEachNestedResult() {
    var topic = new OffsetCommitResponseTopic();
    for (Errors error : List.of(Errors.NOT_COORDINATOR, Errors.NONE, Errors.ILLEGAL_GENERATION)) {
      topic.partitions().add(new OffsetCommitResponsePartition().setErrorCode(error.code()));
    }

    ResponseErrors.forEachError(
        new OffsetCommitResponseData().setTopics(List.of(topic)), errors::add);

    assertThat(errors).containsExactly(Errors.NOT_COORDINATOR, Errors.ILLEGAL_GENERATION);
  }

  @Test
  void findsNoErrorInTheDefaultResponseOfAnyApi() {
    for (ApiKeys apiKey : ApiKeys.brokerApis()) {
      ResponseErrors.forEachError(apiKey.messageType.newResponse(), errors::add);
    }

    assertThat(errors).isEmpty();
  }
}
