package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.MetadataRecord;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CommitOrderTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient client = new GroupClient(fixture, "group");

  @BeforeEach
  void useJavaClient() {
    fixture.clientSoftwareName = "apache-kafka-java";
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", ""})
  void refusesMemberCommitThatWasOvertakenOnANewerConnection(String softwareName) {
    fixture.clientSoftwareName = softwareName;
    GroupClient.rebalanceGroup(client);
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();

    assertThat(commitOffset(oldConnection, 0, 10)).isFalse();
    assertThat(client.readOffset(0)).isEqualTo(20);
  }

  @Test
  void refusesOvertakenCommitThatWouldUndoARewind() {
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 5)).isTrue();

    assertThat(commitOffset(oldConnection, 0, 10)).isFalse();
    assertThat(client.readOffset(0)).isEqualTo(5);
  }

  @Test
  void refusesCommitThatWasOvertakenUnderAnotherCoordinator() {
    long oldConnection = openConnection();
    fixture.failOver();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    fixture.failOver();
    fixture.failOver();

    assertThat(commitOffset(oldConnection, 0, 10)).isFalse();
    assertThat(client.readOffset(0)).isEqualTo(20);
    assertThat(commitOffset(openConnection(), 0, 10)).as("a rewind after reconnecting").isTrue();
  }

  @Test
  void refusesCommitThatWouldUndoARewindUnderAnotherCoordinator() {
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    fixture.failOver();

    assertThat(commitOffset(oldConnection, 0, 30)).isFalse();
    assertThat(client.readOffset(0)).isEqualTo(20);
    assertThat(commitOffset(oldConnection, 1, 30)).as("a partition without an offset").isTrue();
    long connection = openConnection();
    assertThat(commitOffset(connection, 0, 30)).as("progress after reconnecting").isTrue();
    assertThat(commitOffset(connection, 0, 5)).as("a rewind on the same connection").isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "true,1,false",
    "false,1,false",
    "true,40,false",
    "false,40,false",
    "true,1,true",
    "false,1,true"
  })
  void refusesOvertakenCommitAfterThoseOfOtherClients(
      boolean othersConnectFirst, int otherCount, boolean changesCoordinator) {
    long[] earlyConnections = LongStream.generate(this::openConnection).limit(otherCount).toArray();
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    if (changesCoordinator) {
      fixture.failOver();
    }
    // The commits of these clients are delayed, where those of others would be refused.
    fixture.clientSoftwareName = "librdkafka";
    for (int index = 0; index < otherCount; index++) {
      fixture.clientId = "other-" + index;
      assertThat(
              commitOffset(othersConnectFirst ? earlyConnections[index] : openConnection(), 0, 25))
          .isTrue();
    }
    useJavaClient();
    fixture.clientId = "client";

    assertThat(commitOffset(oldConnection, 0, 30)).isFalse();
    assertThat(client.readOffset(0)).isEqualTo(25);
  }

  @Test
  void dropsTimedOutCommitThatWouldUndoTheRewindOfAnotherClient() {
    long administratorConnection = openConnection();
    long oldConnection = openConnection();
    fixture.clientId = "administrator";
    assertThat(commitOffset(administratorConnection, 0, 5)).isTrue();
    fixture.clientId = "client";
    fixture.connectionOpenNanos = oldConnection;
    var call = client.startCommit(0, 30, "");
    fixture.runForMillis(250);
    call.closeConnection("the client has timed out");
    fixture.runForMillis(1000);

    assertThat(client.readOffset(0)).isEqualTo(5);
  }

  @Test
  void refusesMemberCommitThatLowersAPendingOffset() {
    GroupClient other = new GroupClient(fixture, "group");
    GroupClient.rebalanceGroup(client, other);
    long oldConnection = openConnection();
    fixture.partition.setStalled(true);
    other.startCommit(0, 50, "");
    fixture.connectionOpenNanos = oldConnection;

    assertThat(client.startCommit(0, 20, "").isConnected()).isFalse();
  }

  @Test
  void acceptsProgressOfMemberThatTakesOverAPartitionOnAnOlderConnection() {
    GroupClient other = new GroupClient(fixture, "group");
    long connection = openConnection();
    GroupClient.rebalanceGroup(client, other);
    other.commitOffset(0, 20);

    assertThat(commitOffset(connection, 0, 30)).isTrue();
  }

  @Test
  void keepsConnectionWhenGroupsRevertUnderTheSameLeader() {
    long connection = openConnection();
    assertThat(commitOffset(connection, 0, 20)).isTrue();
    fixture.partition.belowMinIsr = true;
    assertThat(new GroupClient(fixture, "other").joinGroup())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    fixture.partition.belowMinIsr = false;

    assertThat(commitOffset(connection, 0, 30)).isTrue();
  }

  @Test
  void setsLowerOffsetForAdministratorThatConnectedBeforeTheMember() {
    long administratorConnection = openConnection();
    GroupClient member = new GroupClient(fixture, "group");
    GroupClient.rebalanceGroup(member);
    member.commitOffset(0, 20);
    member.leaveGroup();

    assertThat(commitOffset(administratorConnection, 0, 5)).isTrue();
    assertThat(client.readOffset(0)).isEqualTo(5);
  }

  @Test
  void setsLowerOffsetForLibrdkafkaAdministratorWithTheClientIdOfAStandaloneConsumer() {
    fixture.clientSoftwareName = "librdkafka";
    long administratorConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    assertThat(commitOffset(administratorConnection, 0, 5)).isTrue();
    fixture.failOver();

    assertThat(commitOffset(administratorConnection, 0, 3)).isTrue();
    assertThat(client.readOffset(0)).isEqualTo(3);
  }

  /** kafka-go takes any idle connection for each request, and repeats none. */
  @Test
  void acceptsCommitsOfClientWithConnectionPool() {
    fixture.clientSoftwareName = "";
    long[] connections = {openConnection(), openConnection()};
    for (int offset = 0; offset < 6; offset++) {
      assertThat(commitOffset(connections[offset % 2], 0, offset)).isTrue();
    }

    assertThat(client.readOffset(0)).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 0, false",
    "'', 1, false",
    "'', 0, true",
    "librdkafka, 0, false",
    "librdkafka, 1, false"
  })
  void dropsOvertakenCommitWhoseConnectionEndIsDelayed(
      String softwareName, int abandonedIndex, boolean changesCoordinator) {
    fixture.clientSoftwareName = softwareName;
    long[] connections = {openConnection(), openConnection()};
    assertThat(commitOffset(connections[1 - abandonedIndex], 0, 20)).isTrue();
    if (changesCoordinator) {
      fixture.failOver();
    }

    fixture.connectionOpenNanos = connections[abandonedIndex];
    client.startCommit(0, 10, "").isAbandoned = true;
    fixture.runForMillis(1000);

    assertThat(client.readOffset(0)).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "40, false", "1, true"})
  void dropsOvertakenCommitOfUnnamedClientAfterThoseOfOtherClients(
      int otherCount, boolean changesCoordinator) {
    fixture.clientSoftwareName = "";
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    if (changesCoordinator) {
      fixture.failOver();
    }
    for (int index = 0; index < otherCount; index++) {
      fixture.clientId = "other-" + index;
      assertThat(commitOffset(openConnection(), 0, 25)).isTrue();
    }

    fixture.clientId = "client";
    fixture.connectionOpenNanos = oldConnection;
    client.startCommit(0, 30, "").isAbandoned = true;
    fixture.runForMillis(1000);

    assertThat(client.readOffset(0)).isEqualTo(25);
  }

  @Test
  void dropsOvertakenCommitOfUnnamedClientBehindProxy() {
    fixture.clientSoftwareName = "";
    long oldConnection = openConnection();
    commitOffset(openConnection(), 0, 20);

    sendLateCommitThroughProxy(oldConnection, 10);

    assertThat(client.readOffset(0)).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void keepsRewindOfUnnamedClientBehindProxy(boolean changesCoordinator, boolean commitsAgain) {
    fixture.clientSoftwareName = "";
    long oldConnection = openConnection();
    assertThat(commitOffset(oldConnection, 0, 20)).isTrue();
    assertThat(commitOffset(openConnection(), 0, 5)).isTrue();
    if (changesCoordinator) {
      fixture.failOver();
    }
    if (commitsAgain) {
      assertThat(commitOffset(openConnection(), 0, 5)).isTrue();
    }

    sendLateCommitThroughProxy(oldConnection, 30);

    assertThat(client.readOffset(0)).isEqualTo(5);
  }

  @Test
  void dropsOvertakenCommitOnNewerConnectionOfPoolBehindProxy() {
    fixture.clientSoftwareName = "";
    long[] connections = {openConnection(), openConnection()};
    assertThat(commitOffset(connections[1], 0, 5)).isTrue();
    assertThat(commitOffset(connections[0], 0, 20)).isTrue();

    sendLateCommitThroughProxy(connections[1], 10);

    assertThat(client.readOffset(0)).isEqualTo(20);
  }

  @Test
  void keepsCommitThatArrivesWhileLateCommitWaitsBehindProxy() {
    fixture.clientSoftwareName = "";
    long[] connections = {openConnection(), openConnection()};
    assertThat(commitOffset(connections[1], 0, 5)).isTrue();
    fixture.connectionOpenNanos = connections[0];
    client.startCommit(0, 10, "");
    fixture.runForMillis(100);

    assertThat(commitOffset(connections[1], 0, 20)).isTrue();
    fixture.runForMillis(1000);

    assertThat(client.readOffset(0)).isEqualTo(20);
  }

  @Test
  void keepsMetadataOfLaterCommitBehindProxy() {
    fixture.clientSoftwareName = "";
    long oldConnection = openConnection();
    fixture.connectionOpenNanos = openConnection();
    GroupClient.waitForCommit(client.startCommit(0, 20, "later"));

    sendLateCommitThroughProxy(oldConnection, 20);

    assertThat(client.fetchOffset(0).metadata()).isEqualTo("later");
  }

  @Test
  void dropsHigherOvertakenCommitOfNamedClientBehindProxy() {
    assertThat(overtakeHigherCommitBehindProxy("kgo")).isEqualTo(25);
  }

  @Test
  @ExpectedToFail(
      value = "the proxy answers the probe, so the commit looks like the progress of a pool",
      withExceptions = AssertionError.class)
  void dropsHigherOvertakenCommitOfUnnamedClientBehindProxy() {
    assertThat(overtakeHigherCommitBehindProxy("")).isEqualTo(25);
  }

  @Test
  void acceptsProgressOfPoolAfterItsRewind() {
    fixture.clientSoftwareName = "";
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    assertThat(commitOffset(openConnection(), 0, 5)).isTrue();

    long[] connections = {openConnection(), openConnection()};
    for (int index = 0; index < 6; index++) {
      assertThat(commitOffset(connections[index % 2], 0, 5 + index / 2)).isTrue();
    }
  }

  @Test
  void acceptsProgressOfPoolAfterRewindOfAnotherPartition() {
    long[] connections = startPoolAtOffset(20);
    assertThat(commitOffset(connections[1], 0, 5)).isTrue();

    for (int index = 0; index < 4; index++) {
      assertThat(commitOffset(connections[index % 2], 1, 21 + index)).isTrue();
    }
    sendLateCommitThroughProxy(connections[0], 30);

    assertThat(client.readOffset(0)).isEqualTo(5);
    assertThat(client.readOffset(1)).isEqualTo(24);
  }

  @Test
  void keepsUnchangedOffsetOfRewindOfSeveralPartitionsBehindProxy() {
    long[] connections = startPoolAtOffset(20);
    client.startCommit(Map.of(0, 20L, 1, 5L), "").waitForResponse();

    sendLateCommitThroughProxy(connections[0], 30);

    assertThat(client.readOffset(0)).isEqualTo(20);
    assertThat(client.readOffset(1)).isEqualTo(5);
  }

  @Test
  void acceptsRewindOfPoolOnlyOnLastOrNewConnection() {
    long[] connections = startPoolAtOffset(20);

    assertThat(commitOffset(connections[0], 0, 10)).isFalse();
    assertThat(client.readOffset(0)).isEqualTo(20);
    assertThat(commitOffset(connections[1], 0, 10)).isTrue();
    assertThat(commitOffset(openConnection(), 0, 5)).isTrue();
    assertThat(client.readOffset(0)).isEqualTo(5);
  }

  @Test
  @ExpectedToFail(
      value = "the commit looks like a late one whose probe a proxy answers",
      withExceptions = AssertionError.class)
  void acceptsRewindOfPoolOnOlderConnection() {
    checkAcceptedOnOlderConnectionOfPool(10, "");
  }

  @Test
  @ExpectedToFail(
      value = "the commit looks like a late one whose probe a proxy answers",
      withExceptions = AssertionError.class)
  void acceptsNewMetadataOfPoolOnOlderConnection() {
    checkAcceptedOnOlderConnectionOfPool(20, "changed");
  }

  @ParameterizedTest
  @CsvSource({
    "'', 25, false, 30",
    "'', 25, true, 25",
    "librdkafka, 10, false, 30",
    "librdkafka, 10, true, 10"
  })
  void confirmedCommitPrecedesCommitThatArrivesDuringItsProbe(
      String softwareName, long delayedOffset, boolean isLaterCommitRefused, long expectedOffset) {
    fixture.clientSoftwareName = softwareName;
    long oldConnection = openConnection();
    long newConnection = openConnection();
    assertThat(commitOffset(newConnection, 0, 20)).isTrue();
    fixture.connectionOpenNanos = oldConnection;
    var delayed = client.startCommit(0, delayedOffset, "");
    fixture.runForMillis(300 + Call.PROBE_MILLIS / 4);

    fixture.partition.belowMinIsr = isLaterCommitRefused;
    fixture.connectionOpenNanos = newConnection;
    client.startCommit(0, 30, "");
    fixture.partition.belowMinIsr = false;

    assertThat(GroupClient.waitForCommit(delayed)).isEqualTo(Errors.NONE);
    assertThat(client.readOffset(0)).isEqualTo(expectedOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsTimedOutDeletionWhoseConnectionEndIsDelayed(boolean deletesGroup) {
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();

    fixture.connectionOpenNanos = oldConnection;
    Call<?> deletion = deletesGroup ? client.startGroupDeletion() : client.startOffsetDeletion(0);
    deletion.isAbandoned = true;
    fixture.runForMillis(1000);

    assertThat(client.readOffset(0)).isEqualTo(20);
  }

  @Test
  void dropsDelayedCommitIfItsClientClosesTheConnection() {
    fixture.clientSoftwareName = "librdkafka";
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    fixture.connectionOpenNanos = oldConnection;
    var call = client.startCommit(0, 10, "");
    fixture.runForMillis(250);
    call.closeConnection("the client has timed out");
    fixture.runForMillis(1000);

    assertThat(client.readOffset(0)).isEqualTo(20);
  }

  @Test
  void keepsOrderOfCommitsThatFollowADelayedOneOnItsConnection() {
    fixture.clientSoftwareName = "librdkafka";
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    fixture.failOver();
    fixture.connectionOpenNanos = oldConnection;
    var rewind = client.startCommit(0, 5, "");
    var progress = client.startCommit(0, 30, "");

    assertThat(GroupClient.waitForCommit(rewind)).isEqualTo(Errors.NONE);
    assertThat(GroupClient.waitForCommit(progress)).isEqualTo(Errors.NONE);
    assertThat(client.readOffset(0)).isEqualTo(30);
  }

  @Test
  void refusesDelayedCommitIfAMemberJoinsMeanwhile() {
    fixture.clientSoftwareName = "librdkafka";
    long oldConnection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    fixture.connectionOpenNanos = oldConnection;
    var rewind = client.startCommit(0, 5, "");
    new GroupClient(fixture, "group").startJoin();

    assertThat(GroupClient.waitForCommit(rewind)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void acceptsClientsWithOneClientIdThatCommitDifferentPartitions() {
    long[] connections = {openConnection(), openConnection()};
    for (int offset = 0; offset < 10; offset++) {
      assertThat(commitOffset(connections[offset % 2], offset % 2, offset)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, false",
    "false, false, false",
    "true, true, false",
    "false, true, false",
    "true, false, true"
  })
  void dropsTimedOutDeletionThatWouldRemoveALaterCommit(
      boolean deletesGroup, boolean isTransactional, boolean changesCoordinator) {
    fixture.applyMetadata(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST));
    long oldConnection = openConnection();
    if (isTransactional) {
      TransactionClient.startInstance(fixture, "transfers", true).commitTransaction(20);
    } else {
      assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    }
    fixture.runForMillis(100);
    if (changesCoordinator) {
      fixture.failOver();
    }

    fixture.connectionOpenNanos = oldConnection;
    Call<?> deletion = deletesGroup ? client.startGroupDeletion() : client.startOffsetDeletion(0);
    fixture.runForMillis(250);
    deletion.closeConnection("the client has timed out");
    fixture.runForMillis(1000);

    assertThat(client.readOffset(0)).isEqualTo(20);
  }

  @Test
  void delaysOnlyTheFirstDeletionOfALiveConnection() {
    long connection = openConnection();
    var other = new GroupClient(fixture, "other");
    assertThat(other.commitOffset(0, 1)).isEqualTo(Errors.NONE);
    assertThat(client.commitOffset(0, 1)).isEqualTo(Errors.NONE);
    fixture.connectionOpenNanos = connection;
    assertThat(other.deleteGroup()).isEqualTo(Errors.NONE);

    var deletion = client.startGroupDeletion();
    fixture.runForMillis(50);

    assertThat(deletion.isCompleted()).isTrue();
    assertThat(client.readOffset(0)).isEqualTo(-1);
  }

  private void checkAcceptedOnOlderConnectionOfPool(long offset, String metadata) {
    fixture.connectionOpenNanos = startPoolAtOffset(20)[0];

    var call = client.startCommit(0, offset, metadata);
    fixture.runForMillis(1000);

    assertThat(call.isConnected()).isTrue();
    assertThat(client.readOffset(0)).isEqualTo(offset);
    assertThat(client.fetchOffset(0).metadata()).isEqualTo(metadata);
  }

  /** Returns two connections of an unnamed client. The newer has committed partitions 0 and 1. */
  private long[] startPoolAtOffset(long offset) {
    fixture.clientSoftwareName = "";
    long firstConnection = openConnection();
    commitOffset(firstConnection, 0, 0);
    commitOffset(firstConnection, 1, 0);
    long[] connections = {openConnection(), openConnection()};
    commitOffset(connections[1], 0, offset);
    commitOffset(connections[1], 1, offset);
    return connections;
  }

  /** Commits 20, then 30, which times out, and then 25. Returns the stored offset. */
  private long overtakeHigherCommitBehindProxy(String softwareName) {
    fixture.clientSoftwareName = softwareName;
    long oldConnection = openConnection();
    commitOffset(oldConnection, 0, 20);
    commitOffset(openConnection(), 0, 25);
    sendLateCommitThroughProxy(oldConnection, 30);
    return client.readOffset(0);
  }

  /** The proxy terminates TCP, and closes its connection 500 ms after it forwards the commit. */
  private void sendLateCommitThroughProxy(long connectionOpenNanos, long offset) {
    fixture.connectionOpenNanos = connectionOpenNanos;
    var call = client.startCommit(0, offset, "");
    fixture.runForMillis(500);
    call.isAbandoned = true;
    fixture.runForMillis(1000);
  }

  private long openConnection() {
    long openNanos = fixture.openConnection();
    fixture.runForMillis(1);
    return openNanos;
  }

  /** Returns true if the commit is acknowledged, and false if its connection is closed. */
  private boolean commitOffset(long connectionOpenNanos, int partitionIndex, long offset) {
    fixture.connectionOpenNanos = connectionOpenNanos;
    var call = client.startCommit(partitionIndex, offset, "");
    if (call.isConnected()) {
      assertThat(GroupClient.waitForCommit(call)).isEqualTo(Errors.NONE);
    }
    return call.isConnected();
  }
}
