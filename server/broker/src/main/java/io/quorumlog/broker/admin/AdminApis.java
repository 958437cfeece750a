package io.quorumlog.broker.admin;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.AddRaftVoterRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.RemoveRaftVoterRequestData;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.message.UpdateFeaturesRequestData;

/** Creates the handlers of this package and lists the API versions that they serve. */
public final class AdminApis {
  private final FeatureHandler features;
  private final List<ApiBinding<?>> bindings = new ArrayList<>();

  /**
   * Creates the handlers. DescribeConfigs reports {@code brokerSettings} for this broker, unless
   * {@code queryHandler} takes the request.
   */
  public AdminApis(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      MetadataView view,
      ControllerSession session,
      Replicas replicas,
      BooleanSupplier enforcesAcls,
      boolean hasObjectStore,
      List<Setting<?>> brokerSettings,
      BiPredicate<DescribeConfigsRequestData, RequestContext> queryHandler) {
    int brokerId = settings.get(NodeSettings.NODE_ID);
    var controller = new AdminForwarder(runtime, loop, settings, view, session);
    var worker = new ResponseWorker(loop, "admin-response");
    var directory = new BrokerDirectory(runtime, brokerId, view, replicas);
    var metadata =
        new MetadataHandler(runtime, settings, view, controller, directory, worker, loop);

    var storeCheck = new ObjectStoreCheck(brokerId, hasObjectStore);
    var creation = new CreateTopicsHandler(view, controller, worker, loop.getRandom(), storeCheck);
    var growth = new CreatePartitionsHandler(controller, worker);
    var elections = new ElectionHandler(view, controller, worker);
    var reassignments = new ReassignmentHandler(view, controller, worker);
    var deletion =
        new DeleteTopicsHandler(controller, worker, settings.get(AdminSettings.DELETE_TOPICS));
    var loggers = new BrokerLoggers(brokerId, runtime.findLogLevels());
    var descriptions =
        new DescribeConfigsHandler(settings, brokerSettings, loggers, view, controller, worker);
    var alterations = new AlterConfigsHandler(controller, loggers, worker, storeCheck);
    var cluster = new DescribeClusterHandler(view, controller, directory);
    var quorum = new DescribeQuorumHandler(settings, session);
    features = new FeatureHandler(settings, view, session);
    var voters = new VoterChangeHandler(loop, settings, view, session);
    var security = new SecurityChannel(view, controller, worker);
    var logDirectories =
        new DescribeLogDirsHandler(loop, brokerId, view, replicas, runtime.getDisk(), worker);
    bindings.addAll(new AclHandler(security, enforcesAcls).getApiBindings());
    bindings.addAll(new ScramCredentialHandler(security).getApiBindings());
    bindings.addAll(new ClientQuotaHandler(security).getApiBindings());
    Collections.addAll(
        bindings,
        ApiBinding.of(MetadataRequestData.class, 0, 13, metadata::handleRequest),
        ApiBinding.of(CreateTopicsRequestData.class, 2, 7, creation::handleRequest),
        ApiBinding.of(CreatePartitionsRequestData.class, 0, 3, growth::handleRequest),
        ApiBinding.of(DeleteTopicsRequestData.class, 1, 6, deletion::handleRequest),
        ApiBinding.of(ElectLeadersRequestData.class, 1, 2, elections::handleElection),
        ApiBinding.of(UnregisterBrokerRequestData.class, 0, 0, elections::handleUnregistration),
        ApiBinding.of(
            ListConfigResourcesRequestData.class,
            0,
            1,
            new ListConfigResourcesHandler(view, controller, worker)::handleRequest),
        ApiBinding.of(
            DescribeConfigsRequestData.class,
            1,
            4,
            (request, context) -> {
              if (!queryHandler.test(request, context)) {
                descriptions.handleRequest(request, context);
              }
            }),
        ApiBinding.of(AlterConfigsRequestData.class, 0, 2, alterations::handleReplacement),
        ApiBinding.of(
            IncrementalAlterConfigsRequestData.class, 0, 1, alterations::handleIncrementalChange),
        ApiBinding.of(DescribeClusterRequestData.class, 0, 2, cluster::handleRequest),
        ApiBinding.of(DescribeQuorumRequestData.class, 0, 2, quorum::handleRequest),
        ApiBinding.of(AddRaftVoterRequestData.class, 0, 0, voters::handleAddition),
        ApiBinding.of(RemoveRaftVoterRequestData.class, 0, 0, voters::handleRemoval),
        ApiBinding.of(UpdateFeaturesRequestData.class, 0, 2, features::handleUpdate),
        ApiBinding.of(
            AlterReplicaLogDirsRequestData.class,
            1,
            2,
            new AlterReplicaLogDirsHandler(brokerId, runtime.getDisk().getPath(), view, worker)
                ::handleRequest),
        ApiBinding.of(DescribeLogDirsRequestData.class, 1, 4, logDirectories::handleRequest),
        ApiBinding.of(
            AlterPartitionReassignmentsRequestData.class, 0, 1, reassignments::handleAlteration),
        ApiBinding.of(
            ListPartitionReassignmentsRequestData.class, 0, 0, reassignments::handleListing));
  }

  public void describeFeatures(ApiVersionsResponseData response) {
    features.describeFeatures(response);
  }

  public List<ApiBinding<?>> getApiBindings() {
    return bindings;
  }
}
