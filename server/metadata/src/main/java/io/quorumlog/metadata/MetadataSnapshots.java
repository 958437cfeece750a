package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.metadata.MetadataRecord.SetBrokerConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The snapshot format: its feature level, a versioned header, then each topic's header followed by
 * its {@link SnapshotPartitions}, then the credentials, ACLs and quotas. Equal contents give equal
 * bytes. The end offset and the checksum belong to the file that Raft writes around it.
 */
public final class MetadataSnapshots {
  private static final int FORMAT_VERSION = 5;

  /** The tag is the format version of the whole snapshot. */
  private sealed interface Header {}

  @WireTag(FORMAT_VERSION)
  private record HeaderV5(
      FeatureImage features,
      long lastBrokerEpoch,
      int minLeaderEpoch,
      CompletedRequests completedRequests,
      List<Endpoint> controllerEndpoints,
      List<RecoveryHistory> recoveryHistories,
      List<BrokerRegistration> brokers,
      List<SetBrokerConfig> brokerConfigs,
      List<RecoveryState> recoveryStates,
      List<Integer> slowBrokerIds,
      List<Integer> fullBrokerIds,
      TopicDeletions topicDeletions,
      @Since(6) Handovers handovers,
      @Since(8) ControllerTerms controllerTerms,
      int topicCount)
      implements Header {}

  private record TopicHeader(UUID topicId, String name, Map<String, String> configOverrides) {}

  /** Decoded ACLs share their strings only once applied, so this many are applied at a time. */
  private static final int SECURITY_BATCH_SIZE = 5000;

  private static final WireCodec<Header> HEADER_CODEC = WireCodec.forType(Header.class);
  private static final WireCodec<TopicHeader> TOPIC_CODEC = WireCodec.forType(TopicHeader.class);

  private MetadataSnapshots() {}

  public static byte[] encode(ClusterImage image) {
    return encode(image, image.getControllerTerms());
  }

  /** Encodes {@code image} with {@code controllerTerms} instead of its own. */
  public static byte[] encode(ClusterImage image, ControllerTerms controllerTerms) {
    return PayloadWriter.encodeWithoutCopy(
        image.getFeatures().level(), output -> writeImage(image, controllerTerms, output));
  }

  private static void writeImage(
      ClusterImage image, ControllerTerms controllerTerms, PayloadWriter output) {
    output.writeValue(HEADER_CODEC, createHeader(image, controllerTerms));
    for (TopicImage topic : image.getTopics()) {
      output.writeValue(
          TOPIC_CODEC,
          new TopicHeader(topic.getId(), topic.getName(), topic.getConfig().overrides()));
      output.writeLong(topic.isPinned() ? 1 : 0);
      SnapshotPartitions.writePartitions((ColumnarTopic) topic, output);
    }
    writeSecurity(image.getSecurity(), output);
  }

  /** Returns whether two images agree in everything that a snapshot stores. */
  public static boolean haveSameContents(ClusterImage first, ClusterImage second) {
    // Responses and credentials contain arrays, which records compare by identity.
    if (!Arrays.equals(encodeHeader(first), encodeHeader(second))) {
      return false;
    }
    for (TopicImage topic : first.getTopics()) {
      TopicImage other = second.getTopic(topic.getId());
      if (other == null || !haveSameContents(topic, other)) {
        return false;
      }
    }
    return Arrays.equals(encodeSecurity(first), encodeSecurity(second));
  }

  /**
   * Returns the image that {@code snapshot} holds.
   *
   * @param previous supplies the objects of unchanged topics, and no contents
   * @throws MalformedMessageException if {@code snapshot} is invalid or has an unknown version
   */
  public static ClusterImage decode(long endOffset, byte[] snapshot, ClusterImage previous) {
    try {
      if (needsConversion(snapshot)) {
        throw new StartupException(
            "the metadata snapshot at endOffset=%d is from before feature level 5: %s"
                .formatted(endOffset, StoredLevels.CONVERSION_ADVICE));
      }
      return readImage(endOffset, new PayloadReader(snapshot), previous);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedMessageException("truncated snapshot at endOffset=" + endOffset, e);
    }
  }

  /**
   * Returns whether {@code snapshot} has an older version than the one that {@link #decode} reads.
   */
  public static boolean needsConversion(byte[] snapshot) {
    int version = new PayloadReader(snapshot).readInt();
    return version > 0 && version < FORMAT_VERSION;
  }

  private static boolean haveSameContents(TopicImage first, TopicImage second) {
    boolean isSame =
        first.getName().equals(second.getName())
            && first.getConfig().overrides().equals(second.getConfig().overrides())
            && first.isPinned() == second.isPinned()
            && first.getPartitionCount() == second.getPartitionCount();
    for (int index = 0; isSame && index < first.getPartitionCount(); index++) {
      isSame = first.getPartition(index).equals(second.getPartition(index));
    }
    return isSame;
  }

  private static byte[] encodeHeader(ClusterImage image) {
    return HEADER_CODEC.encodeToBytes(
        createHeader(image, image.getControllerTerms()), FeatureLevels.LATEST);
  }

  private static byte[] encodeSecurity(ClusterImage image) {
    return PayloadWriter.encodeWithoutCopy(
        image.getFeatures().level(), output -> writeSecurity(image.getSecurity(), output));
  }

  private static void writeSecurity(SecurityImage security, PayloadWriter output) {
    List<SecurityChange> changes = security.listChanges();
    output.writeBoolean(security.hasHadCredentials());
    output.writeLong(changes.size());
    changes.forEach(change -> output.writeValue(SecurityChange.CODEC, change));
  }

  private static SecurityImage readSecurity(PayloadReader input) {
    SecurityImage security = SecurityImage.EMPTY.applyChanges(List.of(), input.readBoolean());
    List<SecurityChange> changes = new ArrayList<>();
    for (int remainingCount = input.readLength(); remainingCount > 0; remainingCount--) {
      changes.add(input.readValue(SecurityChange.CODEC));
      if (changes.size() == SECURITY_BATCH_SIZE || remainingCount == 1) {
        security = security.applyChanges(changes);
        changes.clear();
      }
    }
    return security;
  }

  private static Header createHeader(ClusterImage image, ControllerTerms controllerTerms) {
    return new HeaderV5(
        image.getFeatures(),
        image.getLastBrokerEpoch(),
        image.getMinLeaderEpoch(),
        image.getCompletedRequests(),
        image.getControllerEndpoints(),
        image.getRecoveryStates().listHistories(),
        List.copyOf(image.getBrokers()),
        image.getBrokerConfigs().overridesByBrokerId().entrySet().stream()
            .map(entry -> new SetBrokerConfig(entry.getKey(), entry.getValue()))
            .toList(),
        image.getRecoveryStates().listStates(),
        List.copyOf(image.getSlowBrokerIds()),
        List.copyOf(image.getFullBrokerIds()),
        image.getTopicDeletions(),
        image.getHandovers(),
        controllerTerms,
        image.getTopics().size());
  }

  private static ClusterImage readImage(
      long endOffset, PayloadReader input, ClusterImage previous) {
    HeaderV5 header = (HeaderV5) input.readValue(HEADER_CODEC);
    if (input.getLevel() > Math.max(header.features().level(), StoredLevels.IMPLICIT_LEVEL)) {
      throw new MalformedMessageException(
          "a snapshot of feature level %d has the format of level %d"
              .formatted(header.features().level(), input.getLevel()));
    }
    var topics =
        new TopicCollections(
            ColumnarImage.createEmpty(((ColumnarImage) previous).brokerIndex.createEmpty()));
    Set<UUID> topicIds = new HashSet<>();
    BrokerConfigs brokerConfigs = BrokerConfigs.EMPTY;
    for (SetBrokerConfig config : header.brokerConfigs()) {
      brokerConfigs = brokerConfigs.replaceOverrides(config.brokerId(), config.configOverrides());
    }
    var topicConfigs = new TopicConfigCache(brokerConfigs);
    for (int index = 0; index < header.topicCount(); index++) {
      ColumnarTopic topic = readTopic(input, topicConfigs);
      if (!topicIds.add(topic.getId())) {
        throw new MalformedMessageException(
            "the snapshot has topicId=%s twice".formatted(topic.getId()));
      }
      topics.putTopic(
          previous.getTopic(topic.getId()) instanceof ColumnarTopic existing
                  && existing.hasSameContents(topic)
              ? existing
              : topic,
          TopicTable.NO_SLOT,
          0);
    }
    SecurityImage security = readSecurity(input);
    if (input.getRemainingByteCount() > 0) {
      throw new MalformedMessageException(
          "%d trailing bytes in the snapshot at endOffset=%d"
              .formatted(input.getRemainingByteCount(), endOffset));
    }
    var brokers = new BrokerTable.Editor(BrokerTable.EMPTY);
    header.brokers().forEach(brokers::putBroker);
    return topics.buildImage(
        endOffset,
        header.lastBrokerEpoch(),
        header.minLeaderEpoch(),
        header.completedRequests(),
        header.controllerEndpoints(),
        header.controllerTerms(),
        brokers.buildTable(),
        brokerConfigs,
        RecoveryStates.EMPTY
            .replaceStates(header.recoveryStates())
            .replaceHistories(header.recoveryHistories()),
        new TreeSet<>(header.slowBrokerIds()),
        new TreeSet<>(header.fullBrokerIds()),
        header.topicDeletions(),
        header.handovers(),
        security,
        header.features());
  }

  private static ColumnarTopic readTopic(PayloadReader input, TopicConfigCache topicConfigs) {
    TopicHeader header = input.readValue(TOPIC_CODEC);
    var editor =
        new TopicEditor(
            header.topicId(),
            header.name(),
            topicConfigs.getConfig(header.name(), header.configOverrides()));
    if (input.readInt() != 0) {
      editor.pinTopic();
    }
    SnapshotPartitions.readPartitions(input, editor);
    return editor.buildTopic();
  }
}
