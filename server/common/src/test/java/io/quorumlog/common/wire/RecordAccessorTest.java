package io.quorumlog.common.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordAccessorTest {
  private static final int CALL_COUNT = RecordAccessor.MAX_REFLECTIVE_CALL_COUNT + 10;

  private record Sample(int count, long offset, short code, boolean isSet, @Nullable String name) {
    Sample {
      if (count < 0) {
        throw new IllegalArgumentException("count=" + count);
      }
    }
  }

  private record Empty() {}

  private final RecordAccessor accessor = new RecordAccessor(Sample.class);

  @Test
  void givesSameResultsByReflectionAndByHandles() {
    var emptyAccessor = new RecordAccessor(Empty.class);
    for (int count = 0; count < CALL_COUNT; count++) {
      @Nullable Object[] components = {count, -1L, (short) 7, true, null};

      Object record = accessor.createRecord(components);

      assertThat(record).isEqualTo(new Sample(count, -1, (short) 7, true, null));
      assertThat(accessor.readComponent(record, count % components.length))
          .isEqualTo(components[count % components.length]);
      assertThat(emptyAccessor.createRecord(new Object[0])).isEqualTo(new Empty());
    }
  }

  @Test
  void reportsSameRejectionByReflectionAndByHandles() {
    assertNegativeCountIsRejected();
    for (int count = 0; count < CALL_COUNT; count++) {
      accessor.createRecord(new Object[] {count, 0L, (short) 0, false, ""});
    }
    assertNegativeCountIsRejected();
  }

  private void assertNegativeCountIsRejected() {
    assertThatThrownBy(() -> accessor.createRecord(new Object[] {-1, 0L, (short) 0, false, ""}))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessage("invalid Sample: java.lang.IllegalArgumentException: count=-1");
  }
}
