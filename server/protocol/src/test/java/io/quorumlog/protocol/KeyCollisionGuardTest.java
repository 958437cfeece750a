package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCollisionGuardTest {
  private static final List<String> BASE_36_PREFIXES = List.of("", "t", "topic-", "orders.region-");

  @ParameterizedTest
  @ValueSource(strings = {"%d", "t%d", "topic-%d", "load-%05d", "orders.%d.events", "%x"})
  void admitsManyNumberedTopics(String nameFormat) {
    for (int topicCount : new int[] {300, 999, 5_000, 20_000}) {
      assertThatCode(
              () ->
                  checkProduce(topicCount, index -> String.format(Locale.ROOT, nameFormat, index)))
          .doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {480, 481, 500, 960, 961})
  void admitsNumberedTopicsThatClusterInTheirTable(int topicCount) {
    for (String nameFormat : new String[] {"control-fc5bbeac-%d", "load-%05d", "app-%d-log"}) {
      assertThatCode(
              () ->
                  checkProduce(topicCount, index -> String.format(Locale.ROOT, nameFormat, index)))
          .doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 700, 900, 1_000, 1_296, 2_000})
  void admitsTopicsNumberedInBase36(int topicCount) {
    assertBase36NamesAreAdmitted(topicCount);
  }

  @ParameterizedTest
  @CsvSource({"5000, 4", "5000, 7", "10000, 7"})
  void decodesThousandsOfTopicsNumberedInBase36(int topicCount, short version) {
    for (String prefix : BASE_36_PREFIXES) {
      CreateTopicsRequestData request =
          createBase36Request(prefix, topicCount).setTimeoutMs(1234).setValidateOnly(true);

      assertThat(decodeOnWorker(request, version).message()).isEqualTo(request);
    }
  }

  @ParameterizedTest
  @ValueSource(shorts = {3, 9})
  void keepsFieldsAndChargeOfRequestWithPresizedTable(short version) {
    var request =
        new ProduceRequestData().setTransactionalId("id").setAcks((short) -1).setTimeoutMs(1234);
    for (int index = 0; index < 100; index++) {
      var partition =
          new ProduceRequestData.PartitionProduceData()
              .setIndex(index)
              .setRecords(
                  MemoryRecords.readableRecords(ByteBuffer.wrap(new byte[] {(byte) index})));
      request
          .topicData()
          .add(
              new ProduceRequestData.TopicProduceData()
                  .setName("topic-" + index % 90)
                  .setPartitionData(List.of(partition)));
    }
    var reader = new ByteBufReader(encodeBody(request, version));
    var expected = new ProduceRequestData(reader, version);

    BodyDecoder.Body body = decodeOnWorker(request, version);

    assertThat(body.message()).isEqualTo(expected);
    assertThat(body.heapBytes()).isEqualTo(160L * reader.getFieldCount() + reader.getCopiedBytes());
  }

  /** A broker of 512 MiB admits that many partitions, and has 8 MiB for its clients. */
  @Test
  void fitsFetchOfAllPartitionsIntoSmallestClientMemory() {
    var topic = new FetchRequestData.FetchTopic().setTopicId(Uuid.randomUuid());
    for (int index = 0; index < 26_000; index++) {
      topic.partitions().add(new FetchRequestData.FetchPartition().setPartition(index));
    }

    short version = ApiKeys.FETCH.latestVersion();

    BodyDecoder.Body body =
        BodyDecoder.createForWorker(Integer.MAX_VALUE, 8 << 20)
            .decodeBody(
                new RequestHeader(ApiKeys.FETCH, version, 0, "", /* isBareToken= */ false),
                encodeBody(new FetchRequestData().setTopics(List.of(topic)), version));

    assertThat(body.heapBytes()).isBetween(26_000L * 200, 8L << 20);
  }

  private static BodyDecoder.Body decodeOnWorker(ApiMessage request, short version) {
    return decodeOnWorker(ApiKeys.forId(request.apiKey()), version, encodeBody(request, version));
  }

  private static BodyDecoder.Body decodeOnWorker(ApiKeys apiKey, short version, ByteBuf body) {
    return BodyDecoder.createForWorker(Integer.MAX_VALUE, Long.MAX_VALUE)
        .decodeBody(new RequestHeader(apiKey, version, 0, "", /* isBareToken= */ false), body);
  }

  private static ByteBuf encodeBody(ApiMessage request, short version) {
    ByteBuf body = Unpooled.buffer();
    ByteBufWriter.writeMessage(body, request, version);
    return body;
  }

  /** Unlike in Produce, the hash code of a topic in this request is that of its name. */
  private static CreateTopicsRequestData createBase36Request(String prefix, int topicCount) {
    var request =
        new CreateTopicsRequestData()
            .setTopics(new CreateTopicsRequestData.CreatableTopicCollection(topicCount + 1));
    for (int index = 0; index < topicCount; index++) {
      request
          .topics()
          .add(
              new CreateTopicsRequestData.CreatableTopic()
                  .setName(prefix + Integer.toString(index, 36)));
    }
    return request;
  }

  private static void assertBase36NamesAreAdmitted(int topicCount) {
    for (String prefix : BASE_36_PREFIXES) {
      ByteBuf body = encodeBody(createBase36Request(prefix, topicCount), (short) 7);
      var guard =
          new KeyCollisionGuard(ApiKeys.CREATE_TOPICS, (short) 7, BodyDecoder.MAX_PROBE_COUNT);
      assertThatCode(() -> guard.checkBody(body, Integer.MAX_VALUE)).doesNotThrowAnyException();
    }
  }

  @Test
  void admitsManyConsecutivePartitionIndexes() {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName("a")
            .setAssignments(
                new CreateTopicsRequestData.CreatableReplicaAssignmentCollection(20_001));
    for (int index = 0; index < 20_000; index++) {
      topic
          .assignments()
          .add(new CreateTopicsRequestData.CreatableReplicaAssignment().setPartitionIndex(index));
    }
    var request = new CreateTopicsRequestData();
    request.topics().add(topic);
    ByteBuf body = Unpooled.buffer();
    ByteBufWriter.writeMessage(body, request, (short) 7);

    new KeyCollisionGuard(ApiKeys.CREATE_TOPICS, (short) 7, BodyDecoder.MAX_PROBE_COUNT)
        .checkBody(body, Integer.MAX_VALUE);
    assertThat(body.readableBytes()).isZero();
  }

  @Test
  void stopsAtTheFieldLimitAmongFieldsOfFixedSize() {
    var topic = new OffsetDeleteRequestData.OffsetDeleteRequestTopic().setName("a");
    topic.setPartitions(
        Collections.nCopies(100_000, new OffsetDeleteRequestData.OffsetDeleteRequestPartition()));
    var request = new OffsetDeleteRequestData();
    request.topics().add(topic);
    ByteBuf body = Unpooled.buffer();
    ByteBufWriter.writeMessage(body, request, (short) 0);
    var guard =
        new KeyCollisionGuard(ApiKeys.OFFSET_DELETE, (short) 0, BodyDecoder.MAX_PROBE_COUNT);

    assertThatThrownBy(() -> guard.checkBody(body, 1000)).isInstanceOf(WorkLimitException.class);
    assertThat(body.readerIndex()).isLessThan(5000);
  }

  @Test
  void refusesEqualKeys() {
    assertProduceIsRefused(900, _ -> "a");
  }

  @Test
  void refusesDistinctKeysWithEqualHashCodes() {
    assertProduceIsRefused(
        4096, index -> Integer.toBinaryString(4096 + index).replace("0", "Aa").replace("1", "BB"));
  }

  private static void assertProduceIsRefused(int topicCount, IntFunction<String> topicNames) {
    assertThatThrownBy(() -> checkProduce(topicCount, topicNames))
        .hasMessageContaining("colliding");
    assertThatThrownBy(
            () -> decodeOnWorker(ApiKeys.PRODUCE, (short) 3, encodeProduce(topicCount, topicNames)))
        .hasMessageContaining("colliding");
  }

  private static ByteBuf encodeProduce(int topicCount, IntFunction<String> topicNames) {
    ByteBuf body = Unpooled.buffer().writeShort(-1).writeShort(1).writeInt(0).writeInt(topicCount);
    for (int index = 0; index < topicCount; index++) {
      byte[] name = topicNames.apply(index).getBytes(StandardCharsets.UTF_8);
      body.writeShort(name.length).writeBytes(name).writeInt(0);
    }
    return body;
  }

  private static void checkProduce(int topicCount, IntFunction<String> topicNames) {
    new KeyCollisionGuard(ApiKeys.PRODUCE, (short) 3, BodyDecoder.MAX_PROBE_COUNT)
        .checkBody(encodeProduce(topicCount, topicNames), Integer.MAX_VALUE);
  }
}
