package io.quorumlog.node.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class SingleLineLayoutTest {
  @Test
  void escapesLineBreakInArgument() {
    LoggingEvent event = new LoggingEvent();
    event.setLoggerName("io.quorumlog.Example");
    event.setLevel(Level.INFO);
    event.setInstant(Instant.EPOCH);
    event.setMessage("Group {} is stable");
    event.setArgumentArray(new Object[] {"a\nERROR forged"});

    assertThat(new SingleLineLayout().doLayout(event))
        .isEqualTo(
            "1970-01-01T00:00:00.000000Z INFO Example: Group a\\x0aERROR forged is stable\n");
  }
}
