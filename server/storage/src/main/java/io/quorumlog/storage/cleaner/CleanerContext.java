package io.quorumlog.storage.cleaner;

import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.StoreState;
import java.io.IOException;
import java.nio.ByteBuffer;

/** What cleaner jobs share. It belongs to the checkpoint worker. */
record CleanerContext(
    NodeRuntime runtime,
    Disk disk,
    Settings settings,
    StoreState state,
    SegmentSet segmentSet,
    SegmentUsage usage,
    SegmentReader reader,
    ByteBuffer window) {

  SegmentWriter createWriter(int fileNumber) throws IOException {
    return new SegmentWriter(
        disk, fileNumber, settings.get(StorageSettings.INDEX_INTERVAL_BYTES), window);
  }
}
