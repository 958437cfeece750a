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
