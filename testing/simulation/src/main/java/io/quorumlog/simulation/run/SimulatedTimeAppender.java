package io.quorumlog.simulation.run;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.quorumlog.simulated.Simulator;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/** Prints log lines with the simulated time and the machine that wrote them. */
final class SimulatedTimeAppender extends AppenderBase<ILoggingEvent> {
  private final Simulator simulator;

  private SimulatedTimeAppender(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Turns on the logging of the whole JVM, which must run no other simulator. */
  static void install(Simulator simulator, String level) {
    var root = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger("io.quorumlog");
    SimulatedTimeAppender appender = new SimulatedTimeAppender(simulator);
    appender.start();
    root.addAppender(appender);
    root.setLevel(Level.toLevel(level));
  }

  @Override
  protected void append(ILoggingEvent event) {
    System.out.printf(
        "%10.6f %-14s %s%n",
        simulator.getNanos() / 1e9,
        Objects.toString(simulator.getCurrentMachine(), "-"),
        event.getFormattedMessage());
  }
}
