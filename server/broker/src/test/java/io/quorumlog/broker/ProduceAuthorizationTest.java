package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.SecurityChange;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** A client without the right to write learns nothing about a topic from Produce. */
class ProduceAuthorizationTest {
  private static final Acl WRITE_ACL =
      new Acl(
          "User:ANONYMOUS",
          "*",
          ResourceType.TOPIC.code(),
          TOPIC,
          false,
          AclOperation.WRITE.code(),
          true);

  private final BrokerFixture broker =
      new BrokerFixture(
          1,
          1,
          Map.of(
              "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer"));

  @Test
  void deniesRetryOfStoredBatchAfterTheRightIsRevoked() {
    changeSecurity(new SecurityChange.AddAcl(WRITE_ACL));
    assertThat(produceFirstBatch().baseOffset()).isZero();

    changeSecurity(new SecurityChange.RemoveAcl(WRITE_ACL));
    PartitionProduceResponse retry = produceFirstBatch();

    assertThat(retry.errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    assertThat(List.of(retry.baseOffset(), retry.logStartOffset())).containsOnly(-1L);
    assertThat(broker.getReplica(0).getEndOffset()).isOne();
  }

  private void changeSecurity(SecurityChange change) {
    broker.applyRecords(List.of(new MetadataRecord.ChangeSecurity(List.of(change))));
  }

  private PartitionProduceResponse produceFirstBatch() {
    var batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) 0, 0, new SimpleRecord(1, new byte[1]));
    return waitForFirstResult(sendProduce(broker.client, createProduce(TOPIC, batch, 0)));
  }
}
