package io.quorumlog.common.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

class SinceTest {
  enum Kind {
    @WireTag(7)
    @Since(6)
    ADDED,
    @WireTag(3)
    ORIGINAL
  }

  sealed interface Value {}

  @WireTag(1)
  record Extended(
      @Since(value = 6, defaultValue = -1) long offset,
      Kind kind,
      @Since(value = 6, ignorable = true) List<String> hints)
      implements Value {}

  @WireTag(2)
  @Since(6)
  record Added() implements Value {}

  private static final WireCodec<Value> CODEC = WireCodec.forType(Value.class);
  private static final Value WITH_HINT = new Extended(-1, Kind.ORIGINAL, List.of("hint"));

  @Test
  void omitsLaterComponentsAndDecodesTheirDefaults() {
    byte[] stored = CODEC.encodeStored(WITH_HINT, 5);

    assertThat(stored).as("the tag and the enum's code").containsExactly(2, 6);
    assertThat(CODEC.decodeStored(Unpooled.wrappedBuffer(stored)))
        .isEqualTo(new Extended(-1, Kind.ORIGINAL, List.of()));
  }

  @Test
  void storesLaterValuesOnlyAtTheirLevelAndSendsThemWithIt() {
    for (Value value :
        List.of(
            new Added(),
            new Extended(0, Kind.ORIGINAL, List.of()),
            new Extended(-1, Kind.ADDED, List.of()))) {
      assertThatThrownBy(() -> CODEC.encodeStored(value, 5))
          .isInstanceOf(LevelTooLowException.class);
      assertThat(CODEC.decodeStored(Unpooled.wrappedBuffer(CODEC.encodeStored(value, 6))))
          .isEqualTo(value);
      byte[] message = CODEC.encodeToBytes(value, 5);
      assertThat(message).startsWith(6);
      assertThat(CODEC.decodeFromBytes(message)).isEqualTo(value);
    }
  }

  @Test
  void statesCommittedLevelAndRefusesUnknownOne() {
    assertThat(CODEC.encodeToBytes(WITH_HINT, 5)).containsExactly(5, 2, 6);
    assertThat(CODEC.decodeFromBytes(CODEC.encodeToBytes(WITH_HINT, 6))).isEqualTo(WITH_HINT);
    assertThatThrownBy(() -> CODEC.decodeFromBytes(new byte[] {FeatureLevels.LATEST + 1, 4}))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("feature level");
  }
}
