package io.quorumlog.tier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.storage.AbortedTransaction;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Objects outlive releases, so every later one must read this sample of feature level 7. */
class ObjectFormatTest {
  private static final String NAME = "0000000000000000010_20_3_5_-1_0_0_4_16_0000abcd_cf42f01b.log";
  private static final byte[] BYTES =
      HexFormat.of().parseHex("01020304070228010008e8b3849305020e103234");

  @Test
  void readsSample() throws Exception {
    RemoteObject object = RemoteObject.parseName(NAME);

    assertThat(object.formatName()).isEqualTo(NAME);
    assertThat(object)
        .returns(10L, RemoteObject::startOffset)
        .returns(20L, RemoteObject::endOffset)
        .returns(3, RemoteObject::lastEpoch)
        .returns(5, RemoteObject::uploaderEpoch)
        .returns(-1L, RemoteObject::maxTimestampMillis);
    assertThat(ObjectIndex.verifyObject(object, BYTES))
        .returns(List.of(new AbortedTransaction(7, 8, 25, 26)), ObjectIndex::abortedTransactions)
        .returns(4, index -> index.findBlock(19).sizeBytes());
    assertThat(DeletionMarker.parseName("20_5.deleted")).isEqualTo(new DeletionMarker(20, 5));
  }

  @Test
  void parsesOptionalHistoryEpoch() {
    String name = NAME.replace(".log", "_4.log");

    assertThat(RemoteObject.parseName(name))
        .returns(4, RemoteObject::historyEpoch)
        .returns(name, RemoteObject::formatName);
    assertThat(RemoteObject.parseName(NAME).historyEpoch())
        .isEqualTo(RemoteObject.NO_HISTORY_EPOCH);
  }

  @Test
  void detectsEveryChangedByteAndTruncation() {
    RemoteObject object = RemoteObject.parseName(NAME);
    for (int index = 0; index < BYTES.length; index++) {
      byte[] changed = BYTES.clone();
      changed[index] ^= 1;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(BYTES, index))) {
        assertThatThrownBy(() -> ObjectIndex.verifyObject(object, damaged))
            .isInstanceOf(DamagedObjectException.class);
      }
    }
  }

  @Test
  void ignoresOtherNames() {
    for (String name :
        List.of("", "notes.txt", NAME + ".tmp", NAME.replace("_20_", "_" + "9".repeat(20) + "_"))) {
      assertThat(RemoteObject.parseName(name)).isNull();
      assertThat(DeletionMarker.parseName(name)).isNull();
    }
  }
}
