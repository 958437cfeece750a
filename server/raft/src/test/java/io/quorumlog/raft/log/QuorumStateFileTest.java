package io.quorumlog.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.StoredLevels;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumStateFileTest {
  @ParameterizedTest
  @CsvSource({"0, 0, true", "64, 8192, false", "2147483647, 9223372036854775807, true"})
  void encodesConstantSizeThatCodecReads(int epoch, long endOffset, boolean isWitness) {
    var state =
        new QuorumState(
            new UUID(1, 2), epoch, new LogPosition(epoch / 2, endOffset), !isWitness, isWitness);

    ByteBuf contents = QuorumStateFile.encodeContents(state);

    assertThat(contents.readableBytes()).isEqualTo(57);
    ByteBuf body = contents.slice(Integer.BYTES, contents.readableBytes() - 2 * Integer.BYTES);
    assertThat(QuorumState.FILE.codec().decodeFully(body, StoredLevels.IMPLICIT_LEVEL))
        .isEqualTo(state);
  }
}
