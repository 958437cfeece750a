package io.quorumlog.cli;

import io.quorumlog.launcher.ClusterSecrets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Generates the secret of a cluster that spans several machines or is configured by hand. */
@Command(
    name = "create-secret",
    description =
        "Writes a new cluster secret, by which nodes authenticate each other, to a file of mode 0600.")
final class CreateSecretCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The file to create.")
  private Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    ClusterSecrets.createSecretFile(file);
    System.out.printf("Wrote %s. Every node of the cluster needs a copy.%n", file);
    return 0;
  }
}
