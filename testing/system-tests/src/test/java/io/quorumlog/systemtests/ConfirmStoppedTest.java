package io.quorumlog.systemtests;

import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.ConnectionOptions;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Broker 3 is suspended and unregistered, so it can still resume. */
class ConfirmStoppedTest {
  private static TemporaryCluster cluster;

  @BeforeAll
  static void unregisterSuspendedBroker() throws Exception {
    cluster = TemporaryCluster.start(1, 3, Map.of("offsets.topic.num.partitions", "1"));
    cluster.getProcesses().signalNodes(List.of(cluster.getNode(3)), Signal.STOP);
    try (Admin admin = ConnectionOptions.connectTo(getServer())) {
      Clients.waitUntil("broker 3 is fenced", () -> !ClusterState.readState(admin).isRunning(3));
    }
    // The commands' client id cannot unregister a broker that has replicas.
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", getServer()))) {
      admin.unregisterBroker(3).all().get();
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesConfirmationOfUnregisteredBrokerOfDirectory() throws Exception {
    Commands.runQuorumlog("confirm-stopped", "--dir", cluster.getDirectory().path(), 3)
        .assertFailsWith("broker 3 is not stopped", "as if suspended");
  }

  @Test
  void refusesConfirmationIfDirectoryAndServerAreGiven() throws Exception {
    Commands.runQuorumlog(
            "confirm-stopped",
            "--dir",
            cluster.getDirectory().path(),
            "--bootstrap-server",
            getServer(),
            3)
        .assertFailsWith("broker 3 is not stopped", "as if suspended");
  }

  @Test
  @ExpectedToFail(
      value = "the metadata has no address of an unregistered broker",
      withExceptions = AssertionError.class)
  void refusesConfirmationOfUnregisteredBrokerWithoutDirectory() throws Exception {
    Commands.runQuorumlog("confirm-stopped", "--bootstrap-server", getServer(), 3)
        .assertFailsWith("broker 3 is not stopped", "as if suspended");
  }

  private static String getServer() {
    return cluster.getNode(1).getEndpoint().toString();
  }
}
