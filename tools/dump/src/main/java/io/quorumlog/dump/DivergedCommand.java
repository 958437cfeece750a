package io.quorumlog.dump;

import io.netty.buffer.Unpooled;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.DivergedFile;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.DiskFile;
import io.quorumlog.runtime.VersionedFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.Records;
import picocli.CommandLine.Command;

/** Prints every {@link DivergedFile} of a broker. */
@Command(
    name = "diverged",
    description =
        "Prints the records that a broker saved because a leader which was elected without it lacked them. The broker may be running.")
final class DivergedCommand extends DirectoryCommand {
  @Override
  void printRows(DataDirectory directory, RowPrinter printer) throws IOException {
    Disk disk = directory.findDivergedFiles();
    if (disk == null) {
      return;
    }
    ClusterImage image = directory.readLatestImage();
    for (String name : disk.listFiles()) {
      DivergedFile file = DivergedFile.parseName(name);
      if (file != null) {
        printer.printRow(describeFile(file, image));
        try {
          printBatches(disk, name, printer);
        } catch (EOFException _) {
          printer.reportDamage("%s/%s ends inside a batch".formatted(disk.getPath(), name));
        }
      }
    }
  }

  private static Row describeFile(DivergedFile file, ClusterImage image) {
    TopicImage topic = image.getTopic(file.partitionId().topicId());
    return Row.ofType("DivergedLog")
        .addField("topic", topic == null ? null : topic.getName())
        .addField("partition", file.partitionId().partitionIndex())
        .addField("startOffset", file.startOffset())
        .addField("endOffset", file.endOffset())
        .addField("file", file.formatName());
  }

  private static void printBatches(Disk disk, String name, RowPrinter printer) throws IOException {
    var batches = new BatchPrinter(printer, /* printsBatches= */ false, _ -> true);
    try (DiskFile file = disk.openFile(name)) {
      int version = readBytes(file, 0, Integer.BYTES).getInt();
      if (version != DivergedFile.FORMAT_VERSION) {
        throw VersionedFile.createVersionError(disk, name, version, DivergedFile.FORMAT_VERSION);
      }
      long position = Integer.BYTES;
      while (position < file.getSizeBytes()) {
        int bodyBytes = readBytes(file, position + Records.SIZE_OFFSET, Integer.BYTES).getInt();
        if (bodyBytes <= 0 || bodyBytes > file.getSizeBytes() - position) {
          throw new EOFException();
        }
        int batchBytes = Records.LOG_OVERHEAD + bodyBytes;
        batches.printBatch(Unpooled.wrappedBuffer(readBytes(file, position, batchBytes)));
        position += batchBytes;
      }
    }
  }

  private static ByteBuffer readBytes(DiskFile file, long position, int sizeBytes)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
    file.read(position, bytes);
    return bytes.clear();
  }
}
