package io.quorumlog.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.broker.load.LoadMeter;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.KafkaServer;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.storage.LogStore;
import io.quorumlog.tier.AbsentTier;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BrokerLifecycleTest {
  private static final Endpoint ENDPOINT = new Endpoint("broker", 9092);
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "node.id",
              "1",
              "controller.quorum.voters",
              "9001@controller:9192",
              "listeners",
              "PLAINTEXT://broker:9092,INTERNAL://broker:9192",
              "log.wal.file.bytes",
              "32768"));

  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine machine = simulator.addMachine("broker");
  private final SimulatedEventLoop clientLoop =
      simulator.addMachine("client").startProcess().createEventLoop("client");
  private long brokerEpoch = ControllerSession.UNREGISTERED;

  @BeforeEach
  void addUnresponsiveController() {
    simulator.addMachine("controller");
  }

  @Test
  void failsStartupWhenClientPortIsInUse() {
    NodeRuntime runtime = machine.startProcess();
    new KafkaServer(runtime, runtime.createEventLoop("other"), SETTINGS, () -> null, List.of())
        .startListening(
            new ClientListener("PLAINTEXT", SecurityProtocol.PLAINTEXT, ENDPOINT),
            (listener, _, _) -> listener::name);

    assertThatThrownBy(() -> BrokerNode.start(runtime, SETTINGS))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("9092");
  }

  @Test
  void refusesClientsAndStillStopsWithoutControllers() {
    BrokerNode broker = machine.start(runtime -> BrokerNode.start(runtime, SETTINGS));
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(isConnectionRefused()).isTrue();

    AtomicInteger stopCount = new AtomicInteger();
    broker.shutDown(stopCount::incrementAndGet);
    broker.shutDown(stopCount::incrementAndGet);
    simulator.waitUntil("both callers are notified", () -> stopCount.get() == 2);
  }

  /**
   * A restarted broker replays metadata in which its previous incarnation is active and leads
   * partitions.
   */
  @Test
  void opensClientPortOnlyWhenItsOwnRegistrationIsActive() {
    NodeRuntime runtime = machine.startProcess();
    EventLoop loop = runtime.createEventLoop("broker");
    MetadataLoader metadata = new MetadataLoader(loop);
    BrokerServices services =
        new BrokerServices(
            runtime,
            loop,
            SETTINGS,
            metadata,
            StubProxies.createStub(
                ControllerSession.class, Map.of("getBrokerEpoch", _ -> brokerEpoch)),
            StubProxies.createStub(Replicas.class, Map.of()),
            StubProxies.createStub(LogStore.class, Map.of()),
            new LoadMeter(),
            new AbsentTier(loop));
    ClientGate gate =
        new ClientGate(
            services,
            new KafkaServer(runtime, loop, SETTINGS, () -> null, List.of()),
            List.of(new ClientListener("PLAINTEXT", SecurityProtocol.PLAINTEXT, ENDPOINT)),
            (listener, _, _) -> listener::name);

    applyRecord(metadata, BrokerFixture.createRegistration(1, 1, State.ACTIVE));
    assertThat(isConnectionRefused()).isTrue();
    brokerEpoch = 2;
    applyRecord(metadata, BrokerFixture.createRegistration(1, 2, State.FENCED));
    assertThat(isConnectionRefused()).isTrue();
    applyRecord(metadata, new MetadataRecord.ChangeBroker(1, State.ACTIVE, 0, false));
    assertThat(isConnectionRefused()).isFalse();
    applyRecord(metadata, new MetadataRecord.ChangeBroker(1, State.FENCED, 0, false));
    assertThat(isConnectionRefused()).as("a fenced broker keeps giving leader hints").isFalse();
    gate.close();
    applyRecord(metadata, new MetadataRecord.ChangeBroker(1, State.ACTIVE, 0, false));
    assertThat(isConnectionRefused()).isTrue();
  }

  @Test
  void declaresEachSettingOnce() {
    assertThat(BrokerNode.SETTINGS).extracting(Setting::key).doesNotHaveDuplicates();
  }

  private static void applyRecord(MetadataLoader metadata, MetadataRecord record) {
    metadata.applyEntry(
        metadata.getImage().getEndOffset(), MetadataBatches.encode(List.of(record)));
  }

  private boolean isConnectionRefused() {
    TestClient client = new TestClient(simulator, clientLoop, ENDPOINT);
    simulator.runFor(Duration.ofMillis(200));
    return client.closeReason == ConnectionHandler.CloseReason.REFUSED;
  }
}
