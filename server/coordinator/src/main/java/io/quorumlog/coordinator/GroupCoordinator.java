package io.quorumlog.coordinator;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.coordinator.api.BatchRunner;
import io.quorumlog.coordinator.api.ClassicGroupApis;
import io.quorumlog.coordinator.api.ConsumerGroupApis;
import io.quorumlog.coordinator.api.FindCoordinatorApi;
import io.quorumlog.coordinator.api.GroupDeletionApis;
import io.quorumlog.coordinator.api.GroupDescriptionApis;
import io.quorumlog.coordinator.api.MetadataBarrier;
import io.quorumlog.coordinator.api.OffsetCommitApi;
import io.quorumlog.coordinator.api.OffsetFetchApi;
import io.quorumlog.coordinator.api.OlderConnections;
import io.quorumlog.coordinator.api.TransactionApis;
import io.quorumlog.coordinator.api.TransactionDescriptionApis;
import io.quorumlog.coordinator.api.TxnOffsetCommitApi;
import io.quorumlog.coordinator.consumer.AssignmentService;
import io.quorumlog.coordinator.group.BackgroundWork;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.partition.CoordinatorEnvironment;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.partition.RunningClock;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.transaction.ForcedAborts;
import io.quorumlog.coordinator.transaction.LeaderCall;
import io.quorumlog.coordinator.transaction.LeaderCalls;
import io.quorumlog.coordinator.transaction.LocalCallHandler;
import io.quorumlog.coordinator.transaction.OrphanedTransactions;
import io.quorumlog.coordinator.transaction.ParticipantChecks;
import io.quorumlog.coordinator.transaction.PartitionVerifier;
import io.quorumlog.coordinator.transaction.RecentAborts;
import io.quorumlog.coordinator.transaction.TransactionEnvironment;
import io.quorumlog.coordinator.transaction.TransactionStatistics;
import io.quorumlog.coordinator.transaction.TransactionVerifier;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.Authorizer;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.SliceScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates the groups and transactional ids that hash to the offsets partitions that this broker
 * leads.
 */
public final class GroupCoordinator {
  private final GroupRouter router;
  private final LeaderCalls calls;
  private final LeaderCall.Handler callHandler;
  private final TransactionVerifier verifier;
  private final OrphanedTransactions orphans;
  private final TransactionApis transactions;
  private final List<ApiBinding<?>> apiBindings;

  public GroupCoordinator(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      MetadataView metadata,
      MetadataBarrier metadataBarrier,
      Replicas replicas,
      Authorizer authorizer,
      LongSupplier producerIds) {
    var background =
        new BackgroundWork(
            new SliceScheduler(loop),
            loop.createWorker("groups"),
            loop.createWorker("offsets-log"));
    var memory = new GroupMemory(runtime, loop);
    replicas.setGroupCapacitySource(memory::getCapacity);
    calls =
        new LeaderCalls(
            loop,
            background.slices(),
            metadata,
            settings.get(NodeSettings.NODE_ID),
            this::handleCall);
    var aborts = new RecentAborts(loop);
    verifier = new PartitionVerifier(loop, calls, aborts);
    var environment =
        new CoordinatorEnvironment(
            runtime,
            loop,
            new RunningClock(loop),
            background,
            memory,
            metadata,
            new AssignmentService(metadata, authorizer, background, memory),
            new TransactionEnvironment(
                runtime,
                loop,
                metadata,
                memory,
                calls,
                aborts,
                producerIds,
                settings.get(CoordinatorSettings.TRANSACTIONAL_ID_EXPIRATION)),
            CoordinatorSettings.readGroupLimits(settings),
            CoordinatorSettings.readLogLimits(settings),
            Duration.ofMinutes(settings.get(CoordinatorSettings.OFFSETS_RETENTION_MINUTES)),
            settings.get(CoordinatorSettings.RETENTION_CHECK_INTERVAL));
    router = new GroupRouter(environment, replicas, settings.get(NodeSettings.NODE_ID));
    callHandler =
        new LocalCallHandler(
            router, replicas, new ParticipantChecks(router, replicas, metadata), aborts);
    orphans =
        new OrphanedTransactions(
            environment.transactions(),
            background.slices(),
            router,
            replicas,
            settings.get(NodeSettings.NODE_ID));
    var batches = new BatchRunner(background.slices(), new ResponseWorker(loop, "group-response"));
    var discovery =
        new FindCoordinatorApi(
            settings.get(NodeSettings.NODE_ID), metadata, metadataBarrier, replicas, batches);
    var classic = new ClassicGroupApis(router, batches, environment.groupLimits());
    var consumer = new ConsumerGroupApis(router, batches, environment.groupLimits());
    var commits =
        new OffsetCommitApi(
            router,
            batches,
            environment,
            metadataBarrier,
            settings.get(CoordinatorSettings.MAX_OFFSET_METADATA_BYTES));
    var fetches = new OffsetFetchApi(router, batches, metadata, metadataBarrier);
    var descriptions = new GroupDescriptionApis(router, batches, metadataBarrier);
    var olderConnections = new OlderConnections(loop);
    var deletions = new GroupDeletionApis(router, batches, metadata, olderConnections);
    transactions =
        new TransactionApis(
            router,
            batches,
            metadata,
            olderConnections,
            settings.get(CoordinatorSettings.MAX_TRANSACTION_TIMEOUT));
    var transactionalCommits = new TxnOffsetCommitApi(router, batches, metadata, commits);
    var transactionDescriptions =
        new TransactionDescriptionApis(router, batches, metadata, metadataBarrier, loop);
    apiBindings =
        List.of(
            ApiBinding.of(FindCoordinatorRequestData.class, 0, 6, discovery::findCoordinator),
            ApiBinding.of(JoinGroupRequestData.class, 0, 9, classic::joinGroup),
            ApiBinding.of(SyncGroupRequestData.class, 0, 5, classic::syncGroup),
            ApiBinding.of(HeartbeatRequestData.class, 0, 4, classic::handleHeartbeat),
            ApiBinding.of(LeaveGroupRequestData.class, 0, 5, classic::leaveGroup),
            ApiBinding.of(ConsumerGroupHeartbeatRequestData.class, 0, 1, consumer::handleHeartbeat),
            ApiBinding.of(ConsumerGroupDescribeRequestData.class, 0, 1, consumer::describeGroups),
            ApiBinding.of(OffsetCommitRequestData.class, 2, 10, commits::commitOffsets),
            ApiBinding.of(OffsetFetchRequestData.class, 1, 10, fetches::fetchOffsets),
            ApiBinding.of(DescribeGroupsRequestData.class, 0, 6, descriptions::describeGroups),
            ApiBinding.of(ListGroupsRequestData.class, 0, 5, descriptions::listGroups),
            ApiBinding.of(DeleteGroupsRequestData.class, 0, 2, deletions::deleteGroups),
            ApiBinding.of(OffsetDeleteRequestData.class, 0, 0, deletions::deleteOffsets),
            ApiBinding.of(AddPartitionsToTxnRequestData.class, 0, 3, transactions::addPartitions),
            ApiBinding.of(AddOffsetsToTxnRequestData.class, 0, 4, transactions::addOffsets),
            ApiBinding.of(
                TxnOffsetCommitRequestData.class, 0, 5, transactionalCommits::commitOffsets),
            ApiBinding.of(EndTxnRequestData.class, 0, 5, transactions::endTransaction),
            ApiBinding.of(
                DescribeTransactionsRequestData.class,
                0,
                0,
                transactionDescriptions::describeTransactions),
            ApiBinding.of(
                ListTransactionsRequestData.class,
                0,
                2,
                transactionDescriptions::listTransactions));
  }

  public List<ApiBinding<?>> getApiBindings() {
    return apiBindings;
  }

  /**
   * Returns the committed groups of an offsets partition, or null unless this broker coordinates
   * them.
   */
  public @Nullable List<StoredGroup> listStoredGroups(int partitionIndex) {
    CoordinatorShard shard = router.getShard(partitionIndex);
    return shard == null ? null : List.copyOf(shard.getStore().getGroups());
  }

  /** Describes the transactional ids that this broker coordinates now. */
  public TransactionStatistics collectTransactionStatistics() {
    return router.collectTransactionStatistics();
  }

  /** Returns the topics that the members of {@code groupId} are known to subscribe to. */
  public Set<String> listSubscribedTopics(String groupId) {
    Group group = router.findGroup(groupId);
    Set<String> topicNames = group == null ? null : group.findSubscribedTopics();
    return topicNames == null ? Set.of() : topicNames;
  }

  /** Handles an InitProducerId request that has a transactional id. */
  public void initTransactionalProducer(InitProducerIdRequestData request, RequestContext context) {
    transactions.initProducerId(request, context);
  }

  public ForcedAborts getForcedAborts() {
    return orphans;
  }

  public TransactionVerifier getTransactionVerifier() {
    return verifier;
  }

  /** Returns the handler of a {@link Service#TRANSACTIONS} connection. */
  public ConnectionHandler acceptConnection(Connection connection) {
    return calls.acceptConnection(connection);
  }

  private void handleCall(LeaderCall call, Consumer<TransactionVerifier.Verification> callback) {
    callHandler.handleCall(call, callback);
  }
}
