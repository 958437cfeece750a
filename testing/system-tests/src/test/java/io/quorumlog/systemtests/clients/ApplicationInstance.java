package io.quorumlog.systemtests.clients;

import io.quorumlog.launcher.Signal;
import io.quorumlog.verify.fault.NamespaceNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A process of an exactly-once application, on a host of the fault tester's network. */
final class ApplicationInstance {
  private final String host;
  private final Path logFile;
  private final ProcessBuilder builder;
  private Process process;

  ApplicationInstance(String host, List<String> command, Path logFile) throws IOException {
    this.host = host;
    this.logFile = logFile;
    builder =
        new ProcessBuilder(
                Stream.concat(NamespaceNetwork.getHostCommand(host).stream(), command.stream())
                    .toList())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    process = builder.start();
  }

  String getHost() {
    return host;
  }

  void sendSignal(Signal signal) {
    if (process.isAlive()) {
      signal.sendTo(process.pid());
    }
  }

  /** An application exits after a fatal error, such as being fenced. */
  void restartIfExited() throws IOException {
    if (!process.isAlive()) {
      if (process.exitValue() < 128) {
        System.out.printf("  %s: exit status %d%n", logFile.getFileName(), process.exitValue());
      }
      process = builder.start();
    }
  }
}
