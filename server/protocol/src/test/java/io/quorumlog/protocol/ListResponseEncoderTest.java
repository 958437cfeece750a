package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListResponseEncoderTest {
  private int createdEntryCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 126, 127, 256, 20_000})
  void encodesSameBytesAsKafka(int entryCount) {
    for (short version : ApiKeys.LIST_GROUPS.allVersions()) {
      ByteBuf expected = Unpooled.buffer();
      ByteBufWriter.writeMessage(expected, createResponse(entryCount).buildMessage(), version);

      List<byte[]> parts =
          new ListResponseEncoder(version, Integer.MAX_VALUE, _ -> {}, _ -> {})
              .encodeResponse(createResponse(entryCount));

      assertThat(Unpooled.copiedBuffer(parts.toArray(byte[][]::new))).isEqualTo(expected);
    }
  }

  @Test
  void createsNoEntriesBeyondLimit() {
    var encoder = new ListResponseEncoder((short) 4, 1000, _ -> {}, _ -> {});

    assertThat(encoder.encodeResponse(createResponse(100_000))).isNull();
    assertThat(createdEntryCount).isLessThan(100);
  }

  private ListResponse<ListedGroup> createResponse(int entryCount) {
    return new ListResponse<>(
        IntStream.range(0, entryCount).mapToObj(this::createEntry),
        groups -> new ListGroupsResponseData().setThrottleTimeMs(1).setGroups(groups));
  }

  private ListedGroup createEntry(int index) {
    createdEntryCount++;
    return new ListedGroup().setGroupId("group-" + index);
  }
}
