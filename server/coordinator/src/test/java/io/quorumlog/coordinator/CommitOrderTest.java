package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class CommitOrderTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient client = new GroupClient(fixture, "group");

  @Test
  void refusesMemberCommitThatWasOvertakenOnANewerConnection() {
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
  void acceptsProgressOnAConnectionThatPrecedesTheCoordinator() {
    long connection = openConnection();
    assertThat(commitOffset(openConnection(), 0, 20)).isTrue();
    fixture.failOver();

    assertThat(commitOffset(connection, 0, 30)).isTrue();
    assertThat(commitOffset(connection, 0, 5)).as("a rewind on the same connection").isTrue();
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
