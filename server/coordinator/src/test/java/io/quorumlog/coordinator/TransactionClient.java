package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import java.util.List;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A scripted transactional producer that commits offsets of partition 0 for {@link #member}. */
final class TransactionClient {
  static final int TIMEOUT_MILLIS = 10_000;

  final GroupClient member;
  ProducerIdentity producer = ProducerIdentity.NONE;
  int timeoutMillis = TIMEOUT_MILLIS;

  private final CoordinatorFixture fixture;
  private final String transactionalId;
  private final boolean usesVersion2;

  TransactionClient(CoordinatorFixture fixture, String transactionalId, boolean usesVersion2) {
    this.fixture = fixture;
    this.transactionalId = transactionalId;
    this.usesVersion2 = usesVersion2;
    member = new GroupClient(fixture, "group");
  }

  /** Returns a new instance that has initialized itself. */
  static TransactionClient startInstance(
      CoordinatorFixture fixture, String transactionalId, boolean usesVersion2) {
    var client = new TransactionClient(fixture, transactionalId, usesVersion2);
    assertThat(client.initProducer()).isEqualTo(Errors.NONE);
    return client;
  }

  Call<InitProducerIdResponseData> startInit() {
    return fixture.sendRequest(
        new InitProducerIdRequestData()
            .setTransactionalId(transactionalId)
            .setTransactionTimeoutMs(timeoutMillis)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch()),
        5,
        new InitProducerIdResponseData());
  }

  Errors initProducer() {
    var response = startInit().waitForResponse();
    if (response.errorCode() == Errors.NONE.code()) {
      producer = new ProducerIdentity(response.producerId(), response.producerEpoch());
    }
    return Errors.forCode(response.errorCode());
  }

  List<Errors> addPartitions(String topicName, Integer... partitionIndexes) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(transactionalId)
            .setV3AndBelowProducerId(producer.producerId())
            .setV3AndBelowProducerEpoch(producer.epoch());
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnTopic()
                .setName(topicName)
                .setPartitions(List.of(partitionIndexes)));
    return fixture
        .sendRequest(request, 3, new AddPartitionsToTxnResponseData())
        .waitForResponse()
        .resultsByTopicV3AndBelow()
        .find(topicName)
        .resultsByPartition()
        .stream()
        .map(result -> Errors.forCode(result.partitionErrorCode()))
        .toList();
  }

  Errors addGroup() {
    return addGroup(member.groupId);
  }

  Errors addGroup(String groupId) {
    return Errors.forCode(
        fixture
            .sendRequest(
                new AddOffsetsToTxnRequestData()
                    .setTransactionalId(transactionalId)
                    .setProducerId(producer.producerId())
                    .setProducerEpoch(producer.epoch())
                    .setGroupId(groupId),
                4,
                new AddOffsetsToTxnResponseData())
            .waitForResponse()
            .errorCode());
  }

  Call<TxnOffsetCommitResponseData> startOffsetCommit(long offset) {
    return fixture.sendRequest(
        new TxnOffsetCommitRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setGroupId(member.groupId)
            .setMemberId(member.memberId)
            .setGenerationIdOrMemberEpoch(member.generation)
            .setTopics(
                List.of(
                    new TxnOffsetCommitRequestTopic()
                        .setName(CoordinatorFixture.TOPIC)
                        .setPartitions(
                            List.of(
                                new TxnOffsetCommitRequestPartition()
                                    .setCommittedOffset(offset))))),
        usesVersion2 ? 5 : 4,
        new TxnOffsetCommitResponseData());
  }

  static Errors waitForOffsetCommit(Call<TxnOffsetCommitResponseData> call) {
    return Errors.forCode(
        call.waitForResponse().topics().getFirst().partitions().getFirst().errorCode());
  }

  /** Adds the group to the transaction, and sends its offset. */
  Errors sendOffset(long offset) {
    Errors error = usesVersion2 ? Errors.NONE : addGroup();
    return error != Errors.NONE ? error : waitForOffsetCommit(startOffsetCommit(offset));
  }

  Call<EndTxnResponseData> startEnd(boolean isCommit) {
    return fixture.sendRequest(
        new EndTxnRequestData()
            .setTransactionalId(transactionalId)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setCommitted(isCommit),
        usesVersion2 ? 5 : 4,
        new EndTxnResponseData());
  }

  Errors endTransaction(boolean isCommit) {
    var response = startEnd(isCommit).waitForResponse();
    if (usesVersion2 && response.errorCode() == Errors.NONE.code()) {
      producer = new ProducerIdentity(response.producerId(), response.producerEpoch());
    }
    return Errors.forCode(response.errorCode());
  }

  void commitTransaction(long offset) {
    assertThat(sendOffset(offset)).isEqualTo(Errors.NONE);
    assertThat(endTransaction(true)).isEqualTo(Errors.NONE);
  }

  DescribeTransactionsResponseData.TransactionState describeTransaction() {
    return fixture
        .sendRequest(
            new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId)),
            0,
            new DescribeTransactionsResponseData())
        .waitForResponse()
        .transactionStates()
        .getFirst();
  }
}
