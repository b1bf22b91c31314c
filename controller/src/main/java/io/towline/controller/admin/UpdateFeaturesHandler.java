package io.towline.controller.admin;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.partition.MinIsrChanges;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Configs;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.network.Futures;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.message.admin.UpdateFeaturesRequest.Update;
import io.towline.protocol.message.admin.UpdateFeaturesResponse;
import io.towline.protocol.message.admin.UpdateFeaturesResponse.Result;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.SupportedFeature;
import io.towline.raft.QuorumSettings;
import io.towline.raft.RaftNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes feature levels, all or none. {@code kraft.version} lives in the Raft layer, which raises
 * it after the other features' records have committed.
 */
final class UpdateFeaturesHandler
    implements RequestHandler<UpdateFeaturesRequest, UpdateFeaturesResponse> {
  private static final Logger LOG = LoggerFactory.getLogger(UpdateFeaturesHandler.class);

  private static final int STOCK_DEFAULT_MIN_ISR = 1;

  private final int nodeId;
  private final boolean hasMinIsrInFile;
  private final Set<Integer> staticVoterIds;
  private final EffectiveConfigs configs;
  private final RaftNode raft;
  private final MinIsrChanges minIsrChanges;

  UpdateFeaturesHandler(Config config, RaftNode raft, MinIsrChanges minIsrChanges) {
    this.minIsrChanges = minIsrChanges;
    this.nodeId = config.get(NodeSettings.NODE_ID);
    this.staticVoterIds = config.get(QuorumSettings.VOTERS).keySet();
    this.configs = new EffectiveConfigs(config);
    this.raft = raft;
    hasMinIsrInFile = config.isSet(TopicConfigs.MIN_INSYNC_REPLICAS.setting());
  }

  @Override
  public Class<UpdateFeaturesRequest> getRequestType() {
    return UpdateFeaturesRequest.class;
  }

  @Override
  public UpdateFeaturesResponse handle(
      UpdateFeaturesRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    Map<Feature, Update> updates = new EnumMap<>(Feature.class);
    for (Update update : request.featureUpdates()) {
      updates.put(
          Feature.findByName(update.feature())
              .orElseThrow(() -> createRefusal(update, "the feature is unknown")),
          update);
    }
    MetadataView image = changes.getImage();
    updates.forEach((feature, update) -> validateUpdate(feature, update, image));
    validateDependencies(updates, image);
    if (!request.validateOnly()) {
      Update elrUpdate = updates.get(Feature.ELR);
      if (elrUpdate != null && elrUpdate.maxVersionLevel() > 0) {
        unifyMinIsr(changes);
      }
      updates.remove(Feature.KRAFT);
      for (Update update : updates.values()) {
        LOG.info(
            "{} sets {} to level {}",
            context.caller().principal(),
            update.feature(),
            update.maxVersionLevel());
        minIsrChanges.appendFeatureRecord(
            changes, new FeatureLevelRecord(update.feature(), update.maxVersionLevel()));
      }
    }
    ErrorCode none = ErrorCode.NONE;
    return new UpdateFeaturesResponse(
        0,
        none.code(),
        null,
        request.featureUpdates().stream()
            .map(update -> new Result(update.feature(), none.code(), null))
            .toList());
  }

  @Override
  public CompletableFuture<UpdateFeaturesResponse> finishRequest(
      UpdateFeaturesRequest request, UpdateFeaturesResponse response, int epoch) {
    Optional<Update> upgrade =
        request.featureUpdates().stream()
            .filter(update ->
                update.feature().equals(Feature.KRAFT.featureName())
                    && update.maxVersionLevel() > raft.getStatus().kraftVersion())
            .findAny();
    if (upgrade.isEmpty()) {
      return CompletableFuture.completedFuture(response);
    }
    return raft.upgradeKraftVersion(epoch, upgrade.get().maxVersionLevel(), request.validateOnly())
        .handle(
            (_, failure) -> failure == null ? response : createUpgradeFailure(request, failure));
  }

  private UpdateFeaturesResponse createUpgradeFailure(
      UpdateFeaturesRequest request, Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    // The other updates have committed and this one still may, so the request must not be resent.
    return createErrorResponse(
        request,
        cause instanceof IllegalArgumentException
            ? ErrorCode.INVALID_UPDATE_VERSION
            : ErrorCode.REQUEST_TIMED_OUT,
        cause.getMessage());
  }

  private void validateUpdate(Feature feature, Update update, MetadataView image) {
    short level = update.maxVersionLevel();
    short currentLevel =
        feature == Feature.KRAFT
            ? raft.getStatus().kraftVersion()
            : image.features().getLevel(update.feature());
    if (update.upgradeType() < UpdateFeaturesRequest.UPGRADE
        || update.upgradeType() > UpdateFeaturesRequest.UNSAFE_DOWNGRADE) {
      throw createRefusal(update, "upgradeType=%d is unknown".formatted(update.upgradeType()));
    }
    validateSupport(update, image);
    if (level != currentLevel
        && (level > currentLevel) != (update.upgradeType() == UpdateFeaturesRequest.UPGRADE)) {
      throw createRefusal(
          update,
          "from level %d this is %s"
              .formatted(
                  currentLevel,
                  level > currentLevel
                      ? "an upgrade"
                      : "a downgrade, which must be requested as one"));
    }
    // Stock brokers would accept the feature's groups, which then wait for a 0.3.0 broker.
    if (Feature.RELEASE_0_4_FEATURES.contains(feature)
        && currentLevel == 0
        && level > 0
        && !PeerCapabilities.listStockBrokerIds(image).isEmpty()
        && !PeerCapabilities.listRelease03BrokerIds(image).isEmpty()) {
      throw createRefusal(
          update,
          "its groups would stall beside the brokers %s of Towline 0.3.0. Upgrade those brokers first"
              .formatted(PeerCapabilities.listRelease03BrokerIds(image)));
    }
    if (feature == Feature.KRAFT && level < currentLevel) {
      throw createRefusal(update, "this feature cannot be downgraded");
    }
    if (feature == Feature.METADATA
        && image.metadataVersion().losesMetadataOnDowngradeTo(MetadataVersion.fromLevel(level))) {
      throw createRefusal(
          update, "a downgrade from %s could lose metadata".formatted(image.metadataVersion()));
    }
  }

  private void validateSupport(Update update, MetadataView image) {
    requireRange(update, "this controller", Feature.getSupportedRanges());
    image
        .getBrokers()
        .forEach(broker -> requireRange(update, "broker " + broker.id(), broker.features()));
    if (!image.metadataVersion().supportsControllerRegistration()) {
      if (staticVoterIds.stream().anyMatch(voterId -> voterId != nodeId)
          && !isSupportedByAnyVoter(update)) {
        throw createRefusal(
            update,
            "the other controllers register their supported levels only from metadata.version 3.7-IV0, so first upgrade to at most "
                + MetadataVersion.V3_9_IV0);
      }
      return;
    }
    for (RegisterControllerRecord controller : image.cluster().controllers()) {
      // This node's own registration may still be that of an earlier process.
      if (controller.controllerId() != nodeId) {
        requireRange(update, "controller " + controller.controllerId(), controller.features());
      }
    }
    for (int voterId : staticVoterIds) {
      if (voterId != nodeId && image.cluster().controllers().get(voterId) == null) {
        throw createRefusal(
            update, "controller %d has not registered its supported levels".formatted(voterId));
      }
    }
  }

  /** Kafka 3.9 is the oldest release that can be in a quorum with Towline. */
  private static boolean isSupportedByAnyVoter(Update update) {
    return update.feature().equals(Feature.METADATA.featureName())
        ? update.maxVersionLevel() <= MetadataVersion.V3_9_IV0.level()
        : update.feature().equals(Feature.KRAFT.featureName()) || update.maxVersionLevel() == 0;
  }

  private static void validateDependencies(Map<Feature, Update> updates, MetadataView image) {
    Update versionUpdate = updates.get(Feature.METADATA);
    MetadataVersion version =
        versionUpdate == null
            ? image.metadataVersion()
            : MetadataVersion.fromLevel(versionUpdate.maxVersionLevel());
    updates.forEach((feature, update) -> {
      MetadataVersion required = feature.getRequiredMetadataVersion(update.maxVersionLevel());
      if (!version.isAtLeast(required)) {
        throw createRefusal(update, "it needs metadata.version " + required);
      }
    });
  }

  /**
   * With ELR, controller and brokers must agree on the minimum ISR, so only one default remains.
   */
  private void unifyMinIsr(ChangeSet changes) {
    String key = TopicConfigs.MIN_INSYNC_REPLICAS.name();
    Configs current = changes.getImage().configs();
    if (!current.get(ConfigResource.CLUSTER_DEFAULT).containsKey(key)) {
      // Towline's higher default would stop acks=all writes that the stock brokers accept now.
      int minIsr =
          hasMinIsrInFile || PeerCapabilities.listStockBrokerIds(changes.getImage()).isEmpty()
              ? configs.getStaticValue(TopicConfigs.MIN_INSYNC_REPLICAS)
              : STOCK_DEFAULT_MIN_ISR;
      changes.append(new ConfigRecord(ConfigResource.BROKER, "", key, Integer.toString(minIsr)));
    }
    current
        .byResource()
        .forEach((resource, values) -> {
          if (resource.type() == ConfigResource.BROKER
              && !resource.name().isEmpty()
              && values.containsKey(key)) {
            changes.append(new ConfigRecord(resource.type(), resource.name(), key, null));
          }
        });
  }

  private static void requireRange(Update update, String nodeName, List<SupportedFeature> ranges) {
    if (!Feature.isSupported(ranges, update.feature(), update.maxVersionLevel())) {
      SupportedFeature range = Feature.findRange(ranges, update.feature());
      throw createRefusal(
          update,
          "%s supports levels %d to %d"
              .formatted(nodeName, range.minSupportedVersion(), range.maxSupportedVersion()));
    }
  }

  private static ApiException createRefusal(Update update, String reason) {
    return new ApiException(
        ErrorCode.INVALID_UPDATE_VERSION,
        "No feature was changed. Cannot set %.200s to level %d: %s."
            .formatted(update.feature(), update.maxVersionLevel(), reason));
  }
}
