package io.quorumlog.dump;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.wire.MalformedMessageException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What all dump commands share: the directory, the output format and the exit status. */
abstract class DirectoryCommand implements Callable<Integer> {
  private static final int DAMAGE_EXIT_STATUS = 3;

  @Parameters(paramLabel = "DATA_DIR", description = "The node's log.dirs.")
  private Path path = Path.of("");

  @Option(names = "--json", description = "Prints one JSON object per line.")
  private boolean isJson;

  abstract void printRows(DataDirectory directory, RowPrinter printer) throws IOException;

  @Override
  public final Integer call() throws IOException {
    // System.out would hide a full disk or a closed pipe.
    var printer = new RowPrinter(new FileOutputStream(FileDescriptor.out), System.err, isJson);
    try {
      printRows(new DataDirectory(path, printer::reportDamage), printer);
    } catch (MalformedMessageException | InvariantViolationException e) {
      printer.reportDamage("data with a valid checksum is inconsistent: " + e.getMessage());
    } catch (UncheckedIOException e) {
      throw new IOException("cannot write the output: " + e.getMessage(), e);
    }
    printer.flush();
    return printer.hasReportedDamage() ? DAMAGE_EXIT_STATUS : 0;
  }
}
