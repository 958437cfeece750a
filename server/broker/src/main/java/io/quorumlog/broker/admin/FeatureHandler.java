package io.quorumlog.broker.admin;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.AuditLine;
import io.quorumlog.protocol.RequestContext;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.UpdateFeaturesRequestData;
import org.apache.kafka.common.message.UpdateFeaturesResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Answers UpdateFeatures, and supplies the features of ApiVersions (KIP-584). */
final class FeatureHandler {
  /** The first version without a result for each feature. */
  private static final int SINGLE_RESULT_VERSION = 2;

  private static final String TRANSACTION_FEATURE_NAME = "transaction.version";
  private static final short TRANSACTION_VERSION = 2;

  private final MetadataView view;
  private final ControllerSession session;
  private final FeatureRange supportedLevels;
  private final long defaultTimeoutNanos;

  FeatureHandler(Settings settings, MetadataView view, ControllerSession session) {
    this.view = view;
    this.session = session;
    this.supportedLevels = NodeSettings.getSupportedLevels(settings);
    this.defaultTimeoutNanos = settings.get(AdminSettings.REQUEST_TIMEOUT).toNanos();
  }

  void describeFeatures(ApiVersionsResponseData response) {
    response
        .supportedFeatures()
        .add(
            new ApiVersionsResponseData.SupportedFeatureKey()
                .setName(FeatureLevels.FEATURE_NAME)
                .setMinVersion((short) supportedLevels.minLevel())
                .setMaxVersion((short) supportedLevels.maxLevel()));
    short level = (short) view.getImage().getFeatures().level();
    response
        .setFinalizedFeaturesEpoch(view.getImage().getEndOffset())
        .finalizedFeatures()
        .add(
            new ApiVersionsResponseData.FinalizedFeatureKey()
                .setName(FeatureLevels.FEATURE_NAME)
                .setMinVersionLevel(level)
                .setMaxVersionLevel(level));
    // Java producers choose their protocol by this feature of Kafka's (KIP-890).
    response
        .supportedFeatures()
        .add(
            new ApiVersionsResponseData.SupportedFeatureKey()
                .setName(TRANSACTION_FEATURE_NAME)
                .setMinVersion(TRANSACTION_VERSION)
                .setMaxVersion(TRANSACTION_VERSION));
    response
        .finalizedFeatures()
        .add(
            new ApiVersionsResponseData.FinalizedFeatureKey()
                .setName(TRANSACTION_FEATURE_NAME)
                .setMinVersionLevel(TRANSACTION_VERSION)
                .setMaxVersionLevel(TRANSACTION_VERSION));
  }

  void handleUpdate(UpdateFeaturesRequestData request, RequestContext context) {
    var update = request.featureUpdates().find(FeatureLevels.FEATURE_NAME);
    if (update == null || request.featureUpdates().size() != 1) {
      context.sendResponse(
          createFailure(
              Errors.INVALID_REQUEST,
              "The only feature that can be updated is %s, and a request must name it once."
                  .formatted(FeatureLevels.FEATURE_NAME)));
      return;
    }
    session.raiseFeatureLevel(
        update.maxVersionLevel(),
        request.validateOnly(),
        request.timeoutMs() > 0
            ? Math.min(TimeUnit.MILLISECONDS.toNanos(request.timeoutMs()), defaultTimeoutNanos)
            : defaultTimeoutNanos,
        response ->
            context.runContained(
                () -> {
                  UpdateFeaturesResponseData converted =
                      switch (response) {
                        case ControllerResponse.Completed _ ->
                            createSuccess(context.getApiVersion());
                        case ControllerResponse.Rejected(String reason) ->
                            createFailure(Errors.INVALID_UPDATE_VERSION, reason);
                        default ->
                            createFailure(
                                Errors.REQUEST_TIMED_OUT,
                                "No active controller answered within the timeout. The level may still be raised.");
                      };
                  Errors result = Errors.forCode(converted.errorCode());
                  if (!request.validateOnly() && AuditLine.mayHaveTakenEffect(result)) {
                    new AuditLine("raise_feature_level", context)
                        .addField("level", update.maxVersionLevel())
                        .logResult(result);
                  }
                  context.sendResponse(converted);
                }));
  }

  private static UpdateFeaturesResponseData createSuccess(int apiVersion) {
    var response = new UpdateFeaturesResponseData().setErrorMessage(null);
    if (apiVersion < SINGLE_RESULT_VERSION) {
      response
          .results()
          .add(
              new UpdateFeaturesResponseData.UpdatableFeatureResult()
                  .setFeature(FeatureLevels.FEATURE_NAME)
                  .setErrorMessage(null));
    }
    return response;
  }

  private static UpdateFeaturesResponseData createFailure(Errors error, String message) {
    return new UpdateFeaturesResponseData().setErrorCode(error.code()).setErrorMessage(message);
  }
}
