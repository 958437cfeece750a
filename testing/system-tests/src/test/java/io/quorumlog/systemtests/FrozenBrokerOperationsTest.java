package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.operations.AdminCalls;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.ConnectionOptions;
import io.quorumlog.operations.Decommission;
import io.quorumlog.operations.Progress;
import io.quorumlog.operations.RollingRestart;
import io.quorumlog.operations.StopCheck;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** The operator's commands neither omit a frozen broker silently nor depend on its response. */
class FrozenBrokerOperationsTest {
  private static final Map<String, String> SETTINGS =
      Map.of("offsets.topic.num.partitions", "1", "min.insync.replicas", "1");

  private final List<String> outputLines = new ArrayList<>();
  private final List<Integer> restartedIds = new ArrayList<>();
  private final Progress progress = new Progress(outputLines::add, Duration.ofMinutes(3));

  @Test
  void restartsBrokerThatWasFencedWhenControllerRestartsEnded() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      RollingRestart.Restarter restarter =
          nodeIds -> {
            restartedIds.addAll(nodeIds);
            boolean isController = nodeIds.contains(9001);
            signalBroker(cluster, 3, isController ? Signal.STOP : Signal.CONT);
            while (isController && ClusterState.readState(admin).isRunning(3)) {
              progress.waitForNextPoll("broker 3 is not fenced");
            }
          };

      new RollingRestart(new StopCheck(admin, true), restarter, 1, progress).restartNodes(Set.of());

      assertThat(restartedIds).containsExactlyInAnyOrder(9001, 1, 2, 3);
    }
  }

  @Test
  void namesBrokerThatWasFencedDuringWholeRollingRestart() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      cluster.killNode(2);
      Clients.waitUntil("broker 2 is fenced", () -> !ClusterState.readState(admin).isRunning(2));

      var restart =
          new RollingRestart(new StopCheck(admin, true), restartedIds::addAll, 1, progress);
      assertThatThrownBy(() -> restart.restartNodes(Set.of()))
          .hasMessageContaining("brokers [2] are fenced, and have not been restarted");

      assertThat(restartedIds).containsExactlyInAnyOrder(9001, 1, 3);
    }
  }

  /** The client's connection is to a random broker, so each is frozen in turn. */
  @Test
  void repeatsRequestThatFrozenBrokerHasReceived() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 2, SETTINGS);
        Admin admin = ConnectionOptions.forServers(cluster.getBootstrapServers()).createAdmin()) {
      for (int brokerId = 1; brokerId <= 2; brokerId++) {
        signalBroker(cluster, brokerId, Signal.STOP);
        try {
          assertThat(admin.describeMetadataQuorum().quorumInfo().get().leaderId()).isEqualTo(9001);
        } finally {
          signalBroker(cluster, brokerId, Signal.CONT);
        }
      }
    }
  }

  @Test
  void refusesStopIfIsrMemberFreezesDuringCheck() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1, 3))))).all().get();
      var check = new StopCheck(freezeBrokerAtCall(cluster, 3, admin, "describeConfigs"), false);

      assertThat(check.findUnsafeReasons(Set.of(1)))
          .anySatisfy(reason -> assertThat(reason).contains("orders-0", "brokers [3]"));
    }
  }

  /** The brokers may refuse client connections, as at {@code max.connections}. */
  @Test
  void sendsOneRequestInStopCheckAndSeesTopicThatWasCreatedJustBefore() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      admin.createTopics(List.of(new NewTopic("replicated", Map.of(0, List.of(1, 2))))).all().get();
      assertThat(new StopCheck(admin, false).findUnsafeReasons(Set.of(1))).isEmpty();
      List<String> methodNames = new ArrayList<>();
      var recordingAdmin =
          (Admin)
              Proxy.newProxyInstance(
                  Admin.class.getClassLoader(),
                  new Class<?>[] {Admin.class},
                  (_, method, arguments) -> {
                    methodNames.add(method.getName());
                    admin
                        .createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1)))))
                        .all()
                        .get();
                    return method.invoke(admin, arguments);
                  });

      assertThat(new StopCheck(recordingAdmin, false).findUnsafeReasons(Set.of(1)))
          .anyMatch(reason -> reason.contains("orders-0"));
      assertThat(methodNames).containsExactly("describeConfigs");
    }
  }

  /** The admin client chooses another broker only after a disconnect. */
  @Test
  void disconnectsCommandFromBrokerThatReachesNoController() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 1, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      admin.describeCluster().nodes().get();
      cluster.killNode(9001);
      double initialCount = countClosedConnections(admin);

      for (int index = 0; index < 4; index++) {
        assertThat(admin.describeCluster().nodes().get()).hasSize(1);
      }

      assertThat(countClosedConnections(admin)).isGreaterThanOrEqualTo(initialCount + 3);
    }
  }

  @Test
  void repeatsTopicDescriptionThatCutOffBrokerCouldNotConfirm() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 4, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1))))).all().get();
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, "orders");
      var hasFailed = new AtomicBoolean();
      InvocationHandler failFirstDescription =
          (_, method, arguments) -> {
            Object result = method.invoke(admin, arguments);
            if (result instanceof DescribeConfigsResult described
                && described.values().containsKey(topic)
                && !hasFailed.getAndSet(true)) {
              var failure = new KafkaFutureImpl<Config>();
              failure.completeExceptionally(Errors.REQUEST_TIMED_OUT.exception());
              Map<ConfigResource, KafkaFuture<Config>> futures = new HashMap<>(described.values());
              futures.put(topic, failure);
              return new DescribeConfigsResult(futures) {};
            }
            return result;
          };
      var failingAdmin =
          (Admin)
              Proxy.newProxyInstance(
                  Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, failFirstDescription);

      assertThat(new Decommission(failingAdmin, Set.of(1), 0.1, true).planMoves().partitions())
          .anyMatch(move -> move.topic().equals("orders"));
      assertThat(hasFailed).isTrue();
    }
  }

  private static double countClosedConnections(Admin admin) {
    return admin.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("connection-close-total"))
        .mapToDouble(metric -> (double) metric.metricValue())
        .sum();
  }

  @Test
  void unregistersNoBrokerThatHasReplica() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 2, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers());
        Admin kafkaAdmin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(2))))).all().get();
      cluster.killNode(2);
      Clients.waitUntil("broker 2 is fenced", () -> !ClusterState.readState(admin).isRunning(2));

      assertThatThrownBy(admin.unregisterBroker(2).all()::get)
          .hasMessageContaining("Broker 2 still has");

      kafkaAdmin.unregisterBroker(2).all().get();
      assertThatThrownBy(admin.unregisterBroker(2).all()::get)
          .hasMessageContaining("Broker 2 still has");
    }
  }

  @Test
  void plansNoMoveToBrokerThatFreezesDuringPlanning() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 5, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1, 2, 3))))).all().get();
      Admin freezingAdmin = freezeBrokerAtCall(cluster, 4, admin, "describeLogDirs");

      assertThat(new Decommission(freezingAdmin, Set.of(1), 0.1, true).planMoves().partitions())
          .filteredOn(move -> move.topic().equals("orders"))
          .singleElement()
          .satisfies(move -> assertThat(move.replicas()).containsExactlyInAnyOrder(2, 3, 5));
    }
  }

  @Test
  void continuesRollingRestartAfterRestartedBrokerIsUnregistered() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = ConnectionOptions.connectTo(cluster.getBootstrapServers())) {
      RollingRestart.Restarter restarter =
          nodeIds -> {
            restartedIds.addAll(nodeIds);
            if (nodeIds.contains(1)) {
              cluster.killNode(1);
              while (ClusterState.readState(admin).isRunning(1)) {
                progress.waitForNextPoll("broker 1 is not fenced");
              }
              try (Admin kafkaAdmin = Clients.createAdmin(cluster)) {
                AdminCalls.getResult("unregister broker 1", kafkaAdmin.unregisterBroker(1).all());
              }
            }
          };

      new RollingRestart(new StopCheck(admin, true), restarter, 1, progress).restartNodes(Set.of());

      assertThat(restartedIds).containsExactlyInAnyOrder(9001, 1, 2, 3);
      assertThat(outputLines).contains("Brokers [1] have been unregistered.");
    }
  }

  /** Returns a client that freezes {@code brokerId} before it delegates {@code methodName}. */
  private static Admin freezeBrokerAtCall(
      TemporaryCluster cluster, int brokerId, Admin admin, String methodName) {
    return interceptFirstCall(
        admin, methodName, () -> signalBroker(cluster, brokerId, Signal.STOP));
  }

  private static Admin interceptFirstCall(Admin admin, String methodName, Executable action) {
    var hasRun = new AtomicBoolean();
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (_, method, arguments) -> {
              if (method.getName().equals(methodName) && !hasRun.getAndSet(true)) {
                action.execute();
              }
              return method.invoke(admin, arguments);
            });
  }

  private static void signalBroker(TemporaryCluster cluster, int brokerId, Signal signal) {
    cluster.getProcesses().signalNodes(List.of(cluster.getNode(brokerId)), signal);
  }
}
