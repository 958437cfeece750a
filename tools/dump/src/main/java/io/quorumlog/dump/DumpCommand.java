package io.quorumlog.dump;

import picocli.CommandLine.Command;

/** Groups the offline tools. */
@Command(
    name = "dump",
    description = "Prints the contents of a stopped node's data directory, without changing it.",
    subcommands = {
      MetadataLogCommand.class,
      SnapshotCommand.class,
      PartitionsCommand.class,
      RecordsCommand.class,
      DivergedCommand.class
    })
public final class DumpCommand {}
