package io.towline.controller.cluster;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.partition.LeaderElections;
import io.towline.controller.partition.ReplicaExpansions;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.RegistrationOrder;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import io.towline.protocol.message.cluster.BrokerRegistrationResponseBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers broker processes, and cleans up after their predecessors. */
public final class BrokerRegistrationHandler
    implements RequestHandler<BrokerRegistrationRequest, BrokerRegistrationResponse> {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRegistrationHandler.class);

  private final String clusterId;
  private final IntSupplier kraftVersion;
  private final BrokerSessions sessions;
  private final LeaderElections elections;
  private Uuid lastRefusedIncarnationId = Uuid.ZERO;

  public BrokerRegistrationHandler(
      String clusterId,
      IntSupplier kraftVersion,
      BrokerSessions sessions,
      LeaderElections elections) {
    this.clusterId = clusterId;
    this.kraftVersion = kraftVersion;
    this.sessions = sessions;
    this.elections = elections;
  }

  @Override
  public Class<BrokerRegistrationRequest> getRequestType() {
    return BrokerRegistrationRequest.class;
  }

  @Override
  public Priority getPriority(BrokerRegistrationRequest request) {
    return Priority.REGISTRATION;
  }

  @Override
  public BrokerRegistrationResponse handle(
      BrokerRegistrationRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.CLUSTER_ACTION);
    MetadataView image = changes.getImage();
    Broker previous = image.getBroker(request.brokerId());
    List<SupportedFeature> features = request.features();
    List<RegisteredEndpoint> endpoints = request.listeners();
    try {
      checkIdentity(request, previous, changes.getMonotonicMs());
      checkDirectories(request, image);
      checkFeatures(features, image);
      RegisteredEndpoints.validateEndpoints(endpoints);
    } catch (ApiException e) {
      // The response has no field for the reason. A broker retries many times a second.
      if (!request.incarnationId().equals(lastRefusedIncarnationId)) {
        lastRefusedIncarnationId = request.incarnationId();
        LOG.info("Refusing the registration of broker {}: {}", request.brokerId(), e.getMessage());
      }
      throw e;
    }
    changes.allowSplit();
    var record =
        new RegisterBrokerRecordBuilder()
            .setBrokerId(request.brokerId())
            .setIncarnationId(request.incarnationId())
            .setEndPoints(endpoints)
            .setFeatures(features)
            .setRack(request.rack())
            .setLogDirs(
                image.metadataVersion().supportsDirectoryAssignment()
                    ? request.logDirs()
                    : List.of());
    if (previous != null && previous.incarnationId().equals(request.incarnationId())) {
      // A retry or a refresh. A new epoch or a fence would lock the running broker out.
      changes.append(
          record
              .setBrokerEpoch(previous.epoch())
              .setFenced(previous.isFenced())
              .setInControlledShutdown(previous.isInControlledShutdown())
              .build());
      return new BrokerRegistrationResponse(0, ErrorCode.NONE.code(), previous.epoch());
    }
    if (previous != null && RegistrationOrder.isPossiblyStale(request, previous.epoch())) {
      throw new ApiException(ErrorCode.STALE_BROKER_EPOCH);
    }
    if (!IncarnationIds.isFromTowline(request.incarnationId())) {
      ReplicaExpansions.moveFixedTopics(changes);
    }
    long epoch = Math.max(image.endOffset(), previous == null ? 0 : previous.epoch() + 1);
    boolean isCleanRestart =
        previous != null
            && previous.epoch() == request.previousBrokerEpoch()
            && request.logDirs().containsAll(previous.logDirs());
    // The registration comes last, so that a retry repeats the cleanup if only a prefix commits.
    if (isCleanRestart) {
      elections.removeFromIsrs(changes, request.brokerId());
    } else {
      elections.removeFromIsrsAndElrs(
          changes,
          request.brokerId(),
          directoryId -> !directoryId.isReserved() && !request.logDirs().contains(directoryId));
    }
    changes.append(record.setBrokerEpoch(epoch).build());
    sessions.open(request.brokerId(), epoch);
    LOG.info(
        "Registering broker {} with epoch {}: {}",
        request.brokerId(),
        epoch,
        previous == null ? "new id" : isCleanRestart ? "clean restart" : "unclean restart");
    return new BrokerRegistrationResponse(0, ErrorCode.NONE.code(), epoch);
  }

  @Override
  public BrokerRegistrationResponse createErrorResponse(
      BrokerRegistrationRequest request, ErrorCode error, @Nullable String message) {
    return new BrokerRegistrationResponseBuilder().setErrorCode(error.code()).build();
  }

  private void checkIdentity(
      BrokerRegistrationRequest request, @Nullable Broker previous, long nowMs) {
    if (!request.clusterId().equals(clusterId)) {
      throw new ApiException(
          ErrorCode.INCONSISTENT_CLUSTER_ID, "its cluster id is not " + clusterId);
    }
    // BrokerFencing goes first, because it keeps the members of an ISR that fail together complete.
    if (previous != null
        && !previous.incarnationId().equals(request.incarnationId())
        && (sessions.hasLease(previous, nowMs) || !previous.isFenced())) {
      if (!sessions.hasLease(previous, nowMs)
          && IncarnationIds.isFromTowline(request.incarnationId())) {
        throw new ApiException(
            ErrorCode.BROKER_NOT_AVAILABLE, "its previous process is not fenced yet");
      }
      throw new ApiException(
          ErrorCode.DUPLICATE_BROKER_REGISTRATION, "another process holds the lease of this id");
    }
    if (request.isMigratingZkBroker()) {
      throw new ApiException(
          ErrorCode.BROKER_ID_NOT_REGISTERED, "migration from ZooKeeper is not supported");
    }
    if (request.brokerId() < 0) {
      throw new ApiException(ErrorCode.INVALID_REGISTRATION, "its id is negative");
    }
  }

  private static void checkDirectories(BrokerRegistrationRequest request, MetadataView image) {
    if (!image.metadataVersion().supportsDirectoryAssignment()) {
      return;
    }
    List<Uuid> directories = request.logDirs();
    if (directories.isEmpty()
        || directories.stream().anyMatch(Uuid::isReserved)
        || Set.copyOf(directories).size() < directories.size()) {
      throw new ApiException(
          ErrorCode.INVALID_REGISTRATION,
          "expected one or more distinct, unreserved directory ids");
    }
    for (Uuid directoryId : directories) {
      int ownerId = image.cluster().directoryOwners().getOrDefault(directoryId, request.brokerId());
      if (ownerId != request.brokerId()) {
        throw new ApiException(
            ErrorCode.INVALID_REGISTRATION,
            "directory %s belongs to broker %d".formatted(directoryId, ownerId));
      }
    }
  }

  private void checkFeatures(List<SupportedFeature> features, MetadataView image) {
    var levels = new TreeMap<>(image.features().levels());
    levels.put(Feature.KRAFT.featureName(), (short) kraftVersion.getAsInt());
    features.forEach(feature ->
        checkLevel(features, feature.name(), levels.getOrDefault(feature.name(), (short) 0)));
    if (features.stream()
        .noneMatch(feature -> feature.name().equals(Feature.METADATA.featureName()))) {
      throw new ApiException(
          ErrorCode.INVALID_REGISTRATION, "its features do not include metadata.version");
    }
    levels.forEach((name, level) -> checkLevel(features, name, level));
  }

  private static void checkLevel(List<SupportedFeature> features, String name, short level) {
    if (!Feature.isSupported(features, name, level)) {
      throw new ApiException(
          ErrorCode.UNSUPPORTED_VERSION,
          "it does not support level %d of feature %s".formatted(level, name));
    }
  }
}
