package io.quorumlog.common.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireCodecTest {
  enum Color {
    RED,
    GREEN
  }

  sealed interface Message {
    @WireTag(1)
    record Empty() implements Message {}

    @WireTag(7)
    record Full(
        boolean flag,
        short code,
        int count,
        long offset,
        String name,
        @Nullable String rack,
        UUID id,
        Color color,
        byte @Nullable [] bytes,
        int[] ints,
        long[] longs,
        List<Endpoint> endpoints,
        Map<String, @Nullable Integer> values)
        implements Message {}
  }

  sealed interface Untagged {
    record Only() implements Untagged {}
  }

  private static final WireCodec<Message> CODEC = WireCodec.forType(Message.class);

  private static Message createMessage(int count, long offset, String name) {
    Map<String, Integer> values = new LinkedHashMap<>();
    values.put("absent", null);
    values.put("present", count);
    return new Message.Full(
        true,
        (short) count,
        count,
        offset,
        name,
        null,
        new UUID(offset, count),
        Color.GREEN,
        new byte[] {1, 2},
        new int[] {count, -1},
        new long[] {offset},
        List.of(new Endpoint("host", 1)),
        values);
  }

  @Property(tries = 200, seed = "1")
  void decodesWhatItEncodes(@ForAll int count, @ForAll long offset, @ForAll String name) {
    Message message = createMessage(count, offset, name);
    assertThat(CODEC.decodeFromBytes(CODEC.encodeToBytes(message)))
        .usingRecursiveComparison()
        .isEqualTo(message);
  }

  @Test
  void rejectsEveryTruncationAndTrailingBytes() {
    byte[] encoded = CODEC.encodeToBytes(createMessage(300, Long.MIN_VALUE, "orders"));
    for (int length = 0; length <= encoded.length + 1; length++) {
      byte[] resized = Arrays.copyOf(encoded, length);
      if (length != encoded.length) {
        assertThatThrownBy(() -> CODEC.decodeFromBytes(resized))
            .isInstanceOf(MalformedMessageException.class);
      }
    }
  }

  @Test
  void rejectsLengthBeyondInputBeforeAllocating() {
    ByteBuf input = Unpooled.buffer();
    Varints.writeLong(input, Integer.MAX_VALUE);
    assertThatThrownBy(() -> WireCodec.forType(long[].class).decode(input, 5))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("length=2147483647");
  }

  @Test
  void rejectsUnknownTag() {
    assertThatThrownBy(() -> CODEC.decodeFromBytes(new byte[] {5, 4}))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("unknown tag=2");
  }

  @Test
  void reportsValueThatConstructorRejects() {
    assertThatThrownBy(
            () -> WireCodec.forType(Endpoint.class).decodeFromBytes(new byte[] {5, 2, 'h', 0}))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("port=0");
  }

  @Test
  void requiresTagOnEveryImplementation() {
    assertThatThrownBy(() -> WireCodec.forType(Untagged.class))
        .hasMessageContaining(Untagged.Only.class.getName());
  }
}
