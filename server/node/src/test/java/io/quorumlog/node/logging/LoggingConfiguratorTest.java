package io.quorumlog.node.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.auth.aws.internal.signer.DefaultV4RequestSigner;

class LoggingConfiguratorTest {
  @Test
  void dropsSignedRequestsAtDebugLevel() {
    var context = new LoggerContext();
    new LoggingConfigurator().configure(context);
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    var lines = new ListAppender<ILoggingEvent>();
    lines.start();
    root.addAppender(lines);
    root.setLevel(Level.DEBUG);

    context.getLogger(DefaultV4RequestSigner.class).debug("x-amz-security-token:value");
    context.getLogger("other").debug("other line");

    assertThat(lines.list).extracting(ILoggingEvent::getMessage).containsExactly("other line");
  }
}
