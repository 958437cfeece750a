package io.quorumlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.security.SecuritySettings;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.QuorumStatus;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.ByteBufReader;
import io.quorumlog.protocol.ByteBufWriter;
import io.quorumlog.protocol.ClientSession;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminResponse;
import io.quorumlog.protocol.admin.TopicResult;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.simulated.SimulatedProcess;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.storage.ReadableLog;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * The administrative APIs of broker 2 of 3, with a scripted controller. Requests and responses pass
 * through Kafka's codecs at the requested version.
 */
final class AdminApisFixture {
  static final UUID CLUSTER_ID = new UUID(11, 12);
  static final UUID ORDERS_ID = new UUID(21, 22);
  static final long PARTITION_SIZE_BYTES = 4_321;

  final List<AdminRequest> forwardedRequests = new ArrayList<>();
  final List<ApiBinding<?>> bindings;

  /** Returns the controller's result for a request with one topic, or null for a timeout. */
  Function<AdminRequest, TopicResult> controller = _ -> TopicResult.SUCCESS;

  Runnable duringMetadataWait = () -> {};
  boolean quorumReachable = true;
  boolean isolated;
  String clientId = "test";
  int maxResponseBytes = Integer.MAX_VALUE;

  private final Simulator simulator = new Simulator(1);
  private final MetadataLoader loader;
  private final EventLoop loop;

  AdminApisFixture(Map<String, String> settingValues) {
    SimulatedProcess process = simulator.addMachine("broker2").startProcess();
    loop = process.createEventLoop("main");
    loader = new MetadataLoader(loop);
    loader.setClusterId(CLUSTER_ID);
    ReadableLog log =
        createStub(ReadableLog.class, Map.of("getSizeBytes", _ -> PARTITION_SIZE_BYTES));
    Replica replica = createStub(Replica.class, Map.of("getLog", _ -> log));
    Replicas replicas =
        createStub(
            Replicas.class,
            Map.of(
                "isIsolated",
                _ -> isolated,
                "findReplaceablePartitions",
                _ -> Map.of(),
                "getReplica",
                _ -> replica));
    Settings settings = new Settings(settingValues).withValue("node.id", "2");
    bindings =
        new AdminApis(
                process,
                loop,
                settings,
                loader,
                createSession(),
                replicas,
                () -> SecuritySettings.enforcesAcls(settings),
                /* hasObjectStore= */ false,
                List.of(NodeSettings.NODE_ID, AdminSettings.AUTO_CREATE_TOPICS),
                (_, _) -> false)
            .getApiBindings();
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      var endpoint = new Endpoint("broker" + brokerId, 9092);
      applyRecords(
          new MetadataRecord.RegisterBroker(
              new BrokerRegistration(
                  brokerId,
                  brokerId,
                  new UUID(1, brokerId),
                  new UUID(2, brokerId),
                  endpoint,
                  endpoint,
                  brokerId == 1 ? "east" : "",
                  State.ACTIVE,
                  0,
                  false)));
    }
    createTopic(ORDERS_ID, "orders", 2);
  }

  /** Every partition has the replicas 1, 2 and 3, and is led by 1. */
  void createTopic(UUID topicId, String name, int partitionCount) {
    applyRecords(
        new MetadataRecord.CreateTopic(topicId, name, Map.of("retention.ms", "5")),
        new MetadataRecord.AddPartitions(
            topicId,
            Collections.nCopies(partitionCount, new NewPartition(new int[] {1, 2, 3}, 1, 0b111))));
  }

  long getNanos() {
    return loop.getNanos();
  }

  ClusterImage getImage() {
    return loader.getImage();
  }

  void applyRecords(MetadataRecord... records) {
    loader.applyEntry(loader.getImage().getEndOffset(), MetadataBatches.encode(List.of(records)));
  }

  List<Integer> listVersions(ApiKeys apiKey) {
    ApiBinding<?> binding = findBinding(apiKey);
    return IntStream.rangeClosed(binding.minVersion(), binding.maxVersion()).boxed().toList();
  }

  /** Returns null if the handler closed the connection. */
  <T extends ApiMessage> T sendRequest(ApiMessage request, int version, Class<T> responseType) {
    short apiVersion = (short) version;
    ApiMessageType messageType = ApiMessageType.fromApiKey(request.apiKey());
    ByteBuf requestBytes = Unpooled.buffer();
    ByteBufWriter.writeMessage(requestBytes, request, apiVersion);
    ApiMessage decodedRequest = messageType.newRequest();
    decodedRequest.read(new ByteBufReader(requestBytes), apiVersion);

    ByteBuf responseBytes = Unpooled.buffer();
    List<String> completions = new ArrayList<>();
    RequestContext context =
        createStub(
            RequestContext.class,
            Map.of(
                "isConnected",
                _ -> true,
                "getApiVersion",
                _ -> apiVersion,
                "getMaxResponseBytes",
                _ -> maxResponseBytes,
                "getClientId",
                _ -> clientId,
                "getClientHost",
                _ -> "client",
                "getSession",
                _ -> (ClientSession) () -> "PLAINTEXT",
                "closeConnection",
                _ -> completions.add("closed"),
                "sendResponse",
                arguments -> {
                  ByteBufWriter.writeMessage(responseBytes, (ApiMessage) arguments[0], apiVersion);
                  return completions.add("sent");
                },
                "sendSharedResponse",
                arguments -> {
                  ((List<?>) arguments[0]).forEach(part -> responseBytes.writeBytes((byte[]) part));
                  return completions.add(
                      (long) arguments[1] > maxResponseBytes ? "closed" : "sent");
                },
                "sendEncodedResponse",
                arguments -> {
                  invokeCallback(arguments[0], responseBytes);
                  return completions.add("sent");
                }));
    loop.execute(
        () -> findBinding(ApiKeys.forId(request.apiKey())).handleRequest(decodedRequest, context));
    simulator.waitUntil("the request is complete", () -> !completions.isEmpty());
    assertThat(completions).hasSize(1);
    if (completions.contains("closed")) {
      return null;
    }
    ApiMessage response = messageType.newResponse();
    response.read(new ByteBufReader(responseBytes), apiVersion);
    assertThat(responseBytes.readableBytes()).as("trailing bytes at version %d", version).isZero();
    return responseType.cast(response);
  }

  Function<VoterChange, VoterChange.Result> decideVoterChange = _ -> VoterChange.Result.COMPLETED;

  private ControllerSession createSession() {
    var voter =
        new QuorumDescription.VoterProgress(
            100, new Endpoint("controller", 9093), new UUID(3, 100), null, 40, 1, 1);
    var status =
        new QuorumStatus(
            new QuorumDescription(
                7, 100, 40, 0, List.of(), List.of(voter), List.of(), List.of(), Map.of()),
            List.of(new QuorumStatus.ObserverProgress(2, new UUID(2, 2), 39, 1, 1)));
    return createStub(
        ControllerSession.class,
        Map.of(
            "changeVoters",
            arguments ->
                invokeCallback(arguments[2], decideVoterChange.apply((VoterChange) arguments[0])),
            "waitForCurrentMetadata",
            arguments -> {
              duringMetadataWait.run();
              return invokeCallback(arguments[1], quorumReachable);
            },
            "describeQuorum",
            arguments -> invokeCallback(arguments[1], quorumReachable ? status : null),
            "sendAdminRequest",
            arguments ->
                invokeCallback(
                    arguments[2], quorumReachable ? decideRequest((byte[]) arguments[0]) : null)));
  }

  private byte[] decideRequest(byte[] bytes) {
    AdminRequest request = AdminRequest.CODEC.decodeFromBytes(bytes);
    if (request instanceof AdminRequest.Synchronize) {
      duringMetadataWait.run();
      return AdminResponse.CODEC.encodeToBytes(new AdminResponse(List.of()));
    }
    forwardedRequests.add(request);
    TopicResult result = controller.apply(request);
    return result == null
        ? null
        : AdminResponse.CODEC.encodeToBytes(
            new AdminResponse(
                Collections.nCopies(
                    request instanceof AdminRequest.ConfigureResources configuration
                        ? configuration.resources().size()
                        : 1,
                    result)));
  }

  private ApiBinding<?> findBinding(ApiKeys apiKey) {
    return bindings.stream()
        .filter(binding -> binding.apiKey() == apiKey)
        .findFirst()
        .orElseThrow();
  }

  @SuppressWarnings("unchecked") // A proxy receives its arguments untyped.
  private static Object invokeCallback(Object callback, Object value) {
    ((Consumer<Object>) callback).accept(value);
    return null;
  }

  /**
   * Implements the named methods of {@code type}. A call of any other abstract one fails the test.
   */
  private static <T> T createStub(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (stub, method, arguments) ->
                method.isDefault() && !methods.containsKey(method.getName())
                    ? InvocationHandler.invokeDefault(stub, method, arguments)
                    : Objects.requireNonNull(methods.get(method.getName()), method.getName())
                        .apply(arguments)));
  }
}
