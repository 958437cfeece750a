package io.quorumlog.dump;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.raft.log.EntryBuffer;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.StoredMetadataLog;
import java.io.IOException;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the entries that follow a node's snapshot. */
@Command(
    name = "metadata-log",
    description = "Prints the metadata log of a controller or a broker, one record per line.")
final class MetadataLogCommand extends DirectoryCommand {
  @Mixin private OffsetRange range = new OffsetRange();

  @Override
  void printRows(DataDirectory directory, RowPrinter printer) throws IOException {
    range.validateOptions();
    StoredMetadataLog log = directory.readMetadataLog();
    EntryBuffer entries = log.entries();
    printer.printRow(
        Row.ofType("MetadataLog")
            .addField("startOffset", entries.getStartOffset())
            .addField("commitOffset", log.commitOffset())
            .addField("endOffset", entries.getEndOffset())
            .addField("quorumState", log.state()));
    long offset = entries.getStartOffset();
    for (LogEntry entry : entries.readEntries(offset, entries.getEndOffset())) {
      if (range.containsOffset(offset)) {
        printEntry(offset, entry, printer);
      }
      offset++;
    }
  }

  private static void printEntry(long offset, LogEntry entry, RowPrinter printer) {
    Function<String, Row> rowFactory =
        type -> Row.ofType(type).addField("offset", offset).addField("epoch", entry.epoch());
    if (entry.payload().length == 0) {
      printer.printRow(
          rowFactory
              .apply("QuorumEntry")
              .addField("voterSet", entry.voters())
              .addField("epochId", entry.epochId()));
    }
    try {
      for (MetadataRecord record : MetadataBatches.decode(entry.payload())) {
        printer.printRow(
            rowFactory.apply(record.getClass().getSimpleName()).addComponents((Record) record));
      }
    } catch (MalformedMessageException e) {
      printer.reportDamage(
          "cannot decode the entry at offset=%d: %s".formatted(offset, e.getMessage()));
    }
  }
}
