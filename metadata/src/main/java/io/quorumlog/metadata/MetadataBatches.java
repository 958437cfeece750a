package io.quorumlog.metadata;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import java.util.List;

/** The payload of a metadata log entry: a format version, then the records. */
public final class MetadataBatches {
  /** The tag is the format version. */
  private sealed interface Batch {}

  @WireTag(1)
  private record BatchV1(List<MetadataRecord> records) implements Batch {}

  private static final WireCodec<Batch> CODEC = WireCodec.forType(Batch.class);

  private MetadataBatches() {}

  public static byte[] encode(List<MetadataRecord> records) {
    return CODEC.encodeToBytes(new BatchV1(records));
  }

  /**
   * Returns no records for an empty payload, which is one of the quorum's own entries.
   *
   * @throws MalformedMessageException if {@code payload} is invalid or has an unknown version
   */
  public static List<MetadataRecord> decode(byte[] payload) {
    if (payload.length == 0) {
      return List.of();
    }
    return switch (CODEC.decodeFromBytes(payload)) {
      case BatchV1(List<MetadataRecord> records) -> records;
    };
  }
}
