package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.Uuids;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataRecord.AddPartitions;
import io.quorumlog.metadata.MetadataRecord.ChangeBroker;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.CreateTopic;
import io.quorumlog.metadata.MetadataRecord.DeleteTopic;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.MetadataRecord.RegisterBroker;
import io.quorumlog.metadata.MetadataRecord.SetTopicConfig;
import io.quorumlog.metadata.MetadataRecord.UnregisterBroker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** Generates valid batches, and keeps the state that they imply in plain collections. */
final class RandomHistory {
  static final int BROKER_COUNT = 9;

  final SortedMap<UUID, List<PartitionState>> expectedPartitions = new TreeMap<>();
  final SortedMap<UUID, String> expectedNames = new TreeMap<>();
  private final Set<Integer> brokerIds = new HashSet<>();
  private final Map<UUID, Integer> minIsrs = new TreeMap<>();
  private final Random random;
  private long lastBrokerEpoch;

  RandomHistory(long seed) {
    random = new Random(seed);
  }

  List<MetadataRecord> generateBatch() {
    List<MetadataRecord> records = new ArrayList<>();
    for (int count = random.nextInt(8); count > 0; count--) {
      int choice = random.nextInt(13);
      if (choice == 0) {
        records.add(generateBrokerRecord());
      } else if (choice < 4 || expectedNames.isEmpty()) {
        generateTopic(records);
      } else {
        UUID topicId =
            List.copyOf(expectedNames.keySet()).get(random.nextInt(expectedNames.size()));
        records.add(
            switch (choice) {
              case 4, 5 -> generateDeletion(topicId);
              case 6 -> generatePartitions(topicId);
              case 7 -> new SetTopicConfig(topicId, generateConfig(topicId));
              case 8, 9 -> generateReplicaChange(topicId);
              case 10 ->
                  new MetadataRecord.SetBrokerConfig(
                      random.nextInt(-1, 3),
                      random.nextBoolean() ? Map.of() : Map.of(BrokerConfigs.CORDONED.key(), "*"));
              default -> generateChanges(topicId);
            });
      }
    }
    return records;
  }

  private MetadataRecord generateBrokerRecord() {
    int brokerId = random.nextInt(BROKER_COUNT);
    if (brokerIds.add(brokerId)) {
      var endpoint = new Endpoint("host" + brokerId, 9092);
      return new RegisterBroker(
          new BrokerRegistration(
              brokerId,
              ++lastBrokerEpoch,
              Uuids.createRandomUuid(random),
              Uuids.createRandomUuid(random),
              endpoint,
              endpoint,
              "",
              State.FENCED,
              0,
              false));
    }
    if (random.nextBoolean()) {
      return new ChangeBroker(
          brokerId, State.values()[random.nextInt(3)], random.nextInt(2), false);
    }
    brokerIds.remove(brokerId);
    return new UnregisterBroker(brokerId);
  }

  private void generateTopic(List<MetadataRecord> records) {
    // "Aa" and "BB" have the same String hash code, so each prefix has 16 colliding names.
    String name =
        random.nextInt(3)
            + Integer.toBinaryString(16 + random.nextInt(16)).replace("0", "Aa").replace("1", "BB");
    if (!expectedNames.containsValue(name)) {
      UUID topicId = Uuids.createRandomUuid(random);
      expectedNames.put(topicId, name);
      expectedPartitions.put(topicId, new ArrayList<>());
      records.add(new CreateTopic(topicId, name, generateConfig(topicId)));
      records.add(generatePartitions(topicId));
    }
  }

  private MetadataRecord generateDeletion(UUID topicId) {
    expectedNames.remove(topicId);
    expectedPartitions.remove(topicId);
    return new DeleteTopic(topicId);
  }

  private Map<String, String> generateConfig(UUID topicId) {
    Map<String, String> overrides =
        random.nextBoolean() ? Map.of() : Map.of("min.insync.replicas", "" + random.nextInt(1, 3));
    minIsrs.put(topicId, Integer.valueOf(overrides.getOrDefault("min.insync.replicas", "2")));
    return overrides;
  }

  private MetadataRecord generatePartitions(UUID topicId) {
    List<NewPartition> partitions = new ArrayList<>();
    // Placement repeats few replica lists, and explicit assignments need not.
    boolean repeatsReplicas = random.nextBoolean();
    // The large size crosses a page boundary.
    for (int count = 1 + random.nextInt(random.nextInt(40) == 0 ? 4_500 : 100);
        count > 0;
        count--) {
      int[] replicas =
          repeatsReplicas && partitions.size() >= 3
              ? partitions.get(random.nextInt(3)).replicas()
              : random.ints(0, BROKER_COUNT).distinct().limit(random.nextInt(1, 5)).toArray();
      partitions.add(new NewPartition(replicas, replicas[0], 1));
      int elrMask = minIsrs.get(topicId) > 1 ? (1 << replicas.length) - 2 : 0;
      expectedPartitions
          .get(topicId)
          .add(new PartitionState(replicas, replicas[0], 0, 0, 1, elrMask, 0));
    }
    return new AddPartitions(topicId, partitions);
  }

  private MetadataRecord generateChanges(UUID topicId) {
    List<PartitionState> states = expectedPartitions.get(topicId);
    List<PartitionChange> changes = new ArrayList<>();
    for (int count = random.nextInt(10); count > 0; count--) {
      int index = random.nextInt(states.size());
      PartitionState state = states.get(index);
      int[] masks = new int[4];
      int leaderId = PartitionState.NO_LEADER;
      for (int brokerId : state.replicas()) {
        int maskIndex = random.nextInt(masks.length);
        masks[maskIndex] |= state.getReplicaBit(brokerId);
        leaderId = maskIndex == 0 ? brokerId : leaderId;
      }
      // A restarted ELR member is also unverified.
      masks[2] |= masks[1] & random.nextInt();
      boolean startsEpoch = leaderId != state.leaderId() || random.nextBoolean();
      long indexMask = 0;
      for (int offset = 0; offset < Math.min(Long.SIZE, states.size() - index); offset++) {
        PartitionState other = states.get(index + offset);
        boolean isValid =
            other.replicas().length >= state.replicas().length
                && (leaderId == PartitionState.NO_LEADER || other.getReplicaBit(leaderId) != 0)
                && (startsEpoch || other.leaderId() == leaderId);
        if (offset == 0 || (isValid && random.nextBoolean())) {
          indexMask |= 1L << offset;
          states.set(
              index + offset,
              new PartitionState(
                  other.replicas(),
                  leaderId,
                  other.leaderEpoch() + (startsEpoch ? 1 : 0),
                  other.partitionEpoch() + 1,
                  masks[0],
                  masks[1],
                  masks[2],
                  other.reassignment()));
        }
      }
      changes.add(
          new PartitionChange(
              index, leaderId, startsEpoch, masks[0], masks[1], masks[2], indexMask >>> 1));
    }
    return new ChangePartitions(topicId, changes);
  }

  private MetadataRecord generateReplicaChange(UUID topicId) {
    List<PartitionState> states = expectedPartitions.get(topicId);
    int index = random.nextInt(states.size());
    PartitionState state = states.get(index);
    int[] replicas = random.ints(0, BROKER_COUNT).distinct().limit(random.nextInt(1, 7)).toArray();
    Reassignment reassignment =
        random.nextBoolean()
            ? null
            : new Reassignment(1, new int[] {replicas[replicas.length - 1]});
    states.set(
        index,
        new PartitionState(
            replicas,
            replicas[0],
            state.leaderEpoch() + 1,
            state.partitionEpoch() + 1,
            1,
            0,
            0,
            reassignment));
    return new MetadataRecord.ChangeReplicas(
        topicId, replicas, reassignment, new PartitionChange(index, replicas[0], true, 1, 0, 0));
  }
}
