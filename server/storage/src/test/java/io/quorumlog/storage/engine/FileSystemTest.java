package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.system.SystemRuntime;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.TestBatch;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.WalEntry;
import io.quorumlog.storage.wal.FrameBytes;
import io.quorumlog.storage.wal.WalCursor;
import io.quorumlog.storage.wal.WalFileWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers what the simulated disk does not enforce, such as the alignment of uncached I/O. */
class FileSystemTest {
  /** The smaller size makes the checkpoint overlap its writes. */
  @ParameterizedTest
  @ValueSource(strings = {"4096", "33554432"})
  void readsSegmentThatWasWrittenToRealDisk(String checkpointBytes, @TempDir Path directory)
      throws IOException {
    Settings settings =
        new Settings(
            Map.of(
                StorageSettings.WAL_FILE_BYTES.key(),
                "8192",
                StorageSettings.CHECKPOINT_BYTES.key(),
                checkpointBytes));
    PartitionId partitionId = StoreHarness.getPartitionId(0);
    List<TestBatch> batches =
        IntStream.range(0, 40)
            .mapToObj(offset -> TestBatch.createPlain(offset, 0, offset * offset * 101))
            .toList();
    ByteBuf entries = Unpooled.buffer();
    for (TestBatch batch : batches) {
      ByteBuf encoded = batch.encode();
      WalEntry.writeHeader(entries, WalEntry.Type.BATCH, partitionId, 0, encoded.readableBytes());
      entries.writeBytes(encoded);
    }
    WalEntry.writeHeader(entries, WalEntry.Type.HIGH_WATERMARK, partitionId, batches.size(), 0);

    try (SystemRuntime runtime =
            SystemRuntime.open(directory, new Endpoint("127.0.0.1", findFreePort()), _ -> {});
        SegmentReader reader = new SegmentReader(OpenFiles.createUncached(runtime.getDisk()), 0)) {
      Recovery.Result recovered = new Recovery(runtime, runtime.getDisk(), settings).recoverStore();
      WalCursor end;
      try (WalFileWriter writer = recovered.fileWriter()) {
        end =
            writer
                .writeFrame(new FrameBytes(0, List.of(entries.nioBuffer())), List.of(), null)
                .end();
      }
      Checkpoint checkpoint =
          new CheckpointWriter(
                  runtime.getDisk(),
                  settings,
                  runtime.getMemoryBudget(),
                  recovered.checkpoint(),
                  recovered.state(),
                  recovered.maxFileNumber())
              .advanceTo(end, List.of(), Map.of(), 0)
              .checkpoint();

      ByteBuf actual = Unpooled.buffer();
      reader.visitBlocks(
          checkpoint.segments(),
          partitionId,
          0,
          (segment, block) -> actual.writeBytes(reader.readBlock(segment, block)).isReadable());
      assertThat(actual).isEqualTo(TestBatch.encodeAll(batches));
    }
  }

  static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
