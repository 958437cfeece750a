package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.DeviceFailureException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.producer.ProducerFile;
import io.quorumlog.storage.producer.ProducerFileReader;
import io.quorumlog.storage.producer.ProducerFileSet;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.WalEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What cleaner jobs share. It belongs to the checkpoint worker. */
record CleanerContext(
    NodeRuntime runtime,
    Disk disk,
    Settings settings,
    StoreState state,
    SegmentSet segmentSet,
    ProducerFileSet producerFiles,
    SegmentUsage usage,
    SegmentReader reader) {
  private static final Logger LOG = LoggerFactory.getLogger(CleanerContext.class);

  /**
   * Reports a read of one log that has failed without damage, such as an open without permission.
   * The caller abandons its work on that log, and the cleaner continues with the others.
   *
   * @throws IOException {@code error}, if the whole device fails
   */
  void reportReadFailure(PartitionId partitionId, IOException error) throws IOException {
    if (error instanceof DeviceFailureException
        || error.getCause() instanceof DeviceFailureException) {
      throw error;
    }
    LOG.warn(
        "The cleaner skips partition {} until it is readable: {}", partitionId, error.toString());
    runtime.countEvent("storage.cleaner_failed");
  }

  SegmentWriter createWriter(int fileNumber, ByteBuffer window) throws IOException {
    var writer =
        new SegmentWriter(
            disk, fileNumber, settings.get(StorageSettings.INDEX_INTERVAL_BYTES), window);
    writer.limitDiskUsage(settings.get(StorageSettings.MIN_FREE_BYTES));
    return writer;
  }

  ProducerFileReader createProducerReader() {
    return ProducerFileReader.create(runtime, reader, this::markProducerLoss);
  }

  /** A damaged index does not say whose producers are lost, so every log of the file is marked. */
  private void markProducerLoss(ProducerFile file) {
    for (LogState log : state.logs.values()) {
      if (file.isValidFor(log.spill)) {
        log.applyEntry(WalEntry.Type.LOST_PRODUCERS, log.spill.firstFileNumber());
      }
    }
  }
}
