package io.quorumlog.metadata;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.wire.EnumCodes;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.metadata.MetadataRecord.AddPartitions;
import io.quorumlog.metadata.MetadataRecord.ChangeBroker;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The payload of a metadata log entry: its feature level, a format version, a count, and the
 * records as {@link WireCodec} encodes them. The records that come in hundreds are coded by hand,
 * to the same bytes: a broker loss is rare, so its batch is decoded by cold code, where reflection
 * is slowest.
 */
public final class MetadataBatches {
  private static final int FORMAT_VERSION = 1;
  private static final int TYPICAL_RECORD_BYTES = 32;
  private static final int ADD_PARTITIONS_TAG = getTag(AddPartitions.class);
  private static final int CHANGE_PARTITIONS_TAG = getTag(ChangePartitions.class);
  private static final int CHANGE_BROKER_TAG = getTag(ChangeBroker.class);
  private static final Map<Integer, BrokerRegistration.State> BROKER_STATES =
      Arrays.stream(BrokerRegistration.State.values())
          .collect(Collectors.toUnmodifiableMap(EnumCodes::getCode, state -> state));
  private static final WireCodec<MetadataRecord> CODEC = WireCodec.forType(MetadataRecord.class);

  private MetadataBatches() {}

  /** Encodes at the latest level, which bounds the size at any level. */
  public static byte[] encode(List<MetadataRecord> records) {
    return encode(records, FeatureLevels.LATEST);
  }

  /** Encodes an entry that follows an image at {@code clusterLevel}. */
  public static byte[] encode(List<MetadataRecord> records, int clusterLevel) {
    var output = new PayloadWriter(TYPICAL_RECORD_BYTES * records.size(), clusterLevel);
    output.writeLong(FORMAT_VERSION);
    output.writeLong(records.size());
    for (MetadataRecord record : records) {
      if (record instanceof ChangePartitions changes) {
        writeChanges(changes, output);
      } else if (record instanceof AddPartitions addition) {
        writeAddition(addition, output);
      } else {
        output.writeValue(CODEC, record);
      }
    }
    return output.copyBytes();
  }

  /**
   * Returns no records for an empty payload, which is one of the quorum's own entries.
   *
   * @throws MalformedMessageException if {@code payload} is invalid or has an unknown version
   */
  public static List<MetadataRecord> decode(byte[] payload) {
    List<MetadataRecord> records = new ArrayList<>();
    if (payload.length == 0) {
      return records;
    }
    var input = new PayloadReader(payload);
    try {
      int version = input.readInt();
      if (version != FORMAT_VERSION) {
        throw new MalformedMessageException(
            "metadata batch has version=%d, but this release reads version %d"
                .formatted(version, FORMAT_VERSION));
      }
      for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
        records.add(readRecord(input));
      }
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedMessageException("truncated metadata batch", e);
    }
    if (input.getRemainingByteCount() > 0) {
      throw new MalformedMessageException(
          "%d trailing bytes in a metadata batch".formatted(input.getRemainingByteCount()));
    }
    return records;
  }

  private static MetadataRecord readRecord(PayloadReader input) {
    int startPosition = input.getPosition();
    int tag = input.readInt();
    if (tag == CHANGE_PARTITIONS_TAG) {
      return new ChangePartitions(readTopicId(input), readChanges(input));
    } else if (tag == ADD_PARTITIONS_TAG) {
      return new AddPartitions(readTopicId(input), readNewPartitions(input));
    } else if (tag == CHANGE_BROKER_TAG) {
      return readBrokerChange(input);
    }
    input.setPosition(startPosition);
    return input.readValue(CODEC);
  }

  private static UUID readTopicId(PayloadReader input) {
    return new UUID(input.readFixedLong(), input.readFixedLong());
  }

  private static ChangeBroker readBrokerChange(PayloadReader input) {
    int brokerId = input.readInt();
    int stateCode = input.readInt();
    BrokerRegistration.State state = BROKER_STATES.get(stateCode);
    if (state == null) {
      throw new MalformedMessageException("unknown broker state=" + stateCode);
    }
    long walPosition = input.readLong();
    return new ChangeBroker(brokerId, state, walPosition, input.readBoolean());
  }

  private static void writeChanges(ChangePartitions record, PayloadWriter output) {
    writeListStart(CHANGE_PARTITIONS_TAG, record.topicId(), record.changes().size(), output);
    for (PartitionChange change : record.changes()) {
      output.writeLong(change.partitionIndex());
      output.writeLong(change.leaderId());
      output.writeBoolean(change.startsLeaderEpoch());
      output.writeLong(change.isrMask());
      output.writeLong(change.elrMask());
      output.writeLong(change.unverifiedMask());
      if (output.getLevel() >= FeatureLevels.GROUPS_PARTITIONS) {
        output.writeLong(change.additionalMask());
      } else if (change.additionalMask() != 0) {
        throw new InvariantViolationException(
            "%s needs a higher feature level than %d".formatted(change, output.getLevel()));
      }
    }
  }

  private static List<PartitionChange> readChanges(PayloadReader input) {
    int changeCount = input.readLength();
    List<PartitionChange> changes = new ArrayList<>(changeCount);
    while (changes.size() < changeCount) {
      int partitionIndex = input.readInt();
      int leaderId = input.readInt();
      boolean startsLeaderEpoch = input.readBoolean();
      int isrMask = input.readInt();
      int elrMask = input.readInt();
      int unverifiedMask = input.readInt();
      long additionalMask =
          input.getLevel() >= FeatureLevels.GROUPS_PARTITIONS ? input.readLong() : 0;
      changes.add(
          new PartitionChange(
              partitionIndex,
              leaderId,
              startsLeaderEpoch,
              isrMask,
              elrMask,
              unverifiedMask,
              additionalMask));
    }
    return changes;
  }

  private static void writeAddition(AddPartitions record, PayloadWriter output) {
    writeListStart(ADD_PARTITIONS_TAG, record.topicId(), record.partitions().size(), output);
    for (NewPartition partition : record.partitions()) {
      output.writeInts(partition.replicas());
      output.writeLong(partition.leaderId());
      output.writeLong(partition.isrMask());
    }
  }

  private static List<NewPartition> readNewPartitions(PayloadReader input) {
    int partitionCount = input.readLength();
    List<NewPartition> partitions = new ArrayList<>(partitionCount);
    while (partitions.size() < partitionCount) {
      int[] replicas = input.readInts();
      int leaderId = input.readInt();
      int isrMask = input.readInt();
      partitions.add(new NewPartition(replicas, leaderId, isrMask));
    }
    return partitions;
  }

  private static void writeListStart(
      int tag, UUID topicId, int partitionCount, PayloadWriter output) {
    output.writeLong(tag);
    output.writeFixedLong(topicId.getMostSignificantBits());
    output.writeFixedLong(topicId.getLeastSignificantBits());
    output.writeLong(partitionCount);
  }

  private static int getTag(Class<? extends MetadataRecord> recordType) {
    return Objects.requireNonNull(recordType.getAnnotation(WireTag.class)).value();
  }
}
