package io.towline.controller.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.partition.LeaderElections;
import io.towline.controller.suspicion.FailureDetector;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.node.PeerCapabilities;
import io.towline.node.upstream.HeartbeatStates;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.MassFailoverNotice;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a broker between fenced, unfenced, controlled shutdown and shut down. */
public final class BrokerHeartbeatHandler
    implements RequestHandler<BrokerHeartbeatRequest, BrokerHeartbeatResponse> {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerHeartbeatHandler.class);

  private final BrokerSessions sessions;
  private final BrokerFencing fencing;
  private final ControlledShutdowns shutdowns;
  private final LeaderElections elections;
  private final ControllerEngine engine;
  private final FailureDetector failureDetector;

  public BrokerHeartbeatHandler(
      BrokerSessions sessions,
      BrokerFencing fencing,
      ControlledShutdowns shutdowns,
      LeaderElections elections,
      ControllerEngine engine,
      FailureDetector failureDetector) {
    this.failureDetector = failureDetector;
    this.engine = engine;
    this.sessions = sessions;
    this.fencing = fencing;
    this.shutdowns = shutdowns;
    this.elections = elections;
  }

  @Override
  public Class<BrokerHeartbeatRequest> getRequestType() {
    return BrokerHeartbeatRequest.class;
  }

  @Override
  public Priority getPriority(BrokerHeartbeatRequest request) {
    return Priority.URGENT;
  }

  /** A heartbeat older than a lease no longer says what the broker wants. */
  @Override
  public int getTimeoutMs(BrokerHeartbeatRequest request) {
    return (int) sessions.getSessionTimeoutMs();
  }

  @Override
  public void handleArrival(BrokerHeartbeatRequest request, RequestContext context, long nowMs) {
    if (!RelayClientId.isRelayed(context.clientId())
        && context.caller().isAllowedOnCluster(AclOperation.CLUSTER_ACTION)) {
      sessions.renewLease(request.brokerId(), request.brokerEpoch(), nowMs);
    }
  }

  @Override
  public BrokerHeartbeatResponse handle(
      BrokerHeartbeatRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.CLUSTER_ACTION);
    boolean isRelayed = RelayClientId.isRelayed(context.clientId());
    if (isRelayed && !isRenewal(changes.getImage(), request)) {
      // The broker then sends it directly.
      changes.skipConfirmation();
      return createErrorResponse(request, ErrorCode.NOT_CONTROLLER, null);
    }
    changes.allowSplit();
    Broker broker =
        Lookups.requireBroker(changes.getImage(), request.brokerId(), request.brokerEpoch());
    BrokerSession session = sessions.getSession(broker);
    session.renewLease(changes.getMonotonicMs());
    fencing.recordHeartbeat();
    session.appliedOffset = request.currentMetadataOffset();
    session.highestAppliedOffset = Math.max(session.highestAppliedOffset, session.appliedOffset);
    session.hasExited = false;
    session.hasStopped &= request.wantShutDown();
    if (!isRelayed) {
      session.directHeartbeat = request;
    }
    elections.recordHeartbeat(changes, broker, request);
    if (!broker.isFenced()) {
      engine.recordAppliedOffset(broker, request.currentMetadataOffset() + 1);
    }
    boolean isCaughtUp = request.currentMetadataOffset() >= broker.registrationOffset();
    boolean shouldShutDown = advanceState(request, changes, broker, isCaughtUp);
    if (shouldShutDown) {
      session.releaseLease();
    }
    updateDirectories(request, changes, broker);
    Broker result = requireNonNull(changes.getImage().getBroker(broker.id()));
    if (!shouldShutDown && result.equals(changes.getCommittedImage().getBroker(broker.id()))) {
      // The answer repeats committed state and grants nothing, so it needs no record.
      changes.skipConfirmation();
    }
    var response =
        new BrokerHeartbeatResponse(
            0, ErrorCode.NONE.code(), isCaughtUp, result.isFenced(), shouldShutDown);
    boolean isMassFailover =
        (fencing.getSweeps().isReplacingLeaders()
                || failureDetector.getSweeps().isReplacingLeaders())
            && PeerCapabilities.getBrokerVersion(result).isAtLeast(PeerVersion.RELEASE_0_4);
    return new MassFailoverNotice(
            failureDetector.recordHeartbeat(
                changes, result, request, response, fencing.isFailed(result)),
            isMassFailover)
        .encode();
  }

  @Override
  public BrokerHeartbeatResponse createErrorResponse(
      BrokerHeartbeatRequest request, ErrorCode error, @Nullable String message) {
    return new BrokerHeartbeatResponseBuilder().setErrorCode(error.code()).build();
  }

  /**
   * A relay can delay a heartbeat without limit, so it counts only if it repeats the state that the
   * broker has reported directly in this term, and lowers no applied offset.
   */
  private boolean isRenewal(MetadataView image, BrokerHeartbeatRequest request) {
    Broker broker = image.getBroker(request.brokerId());
    if (broker == null || !broker.isActive()) {
      return false;
    }
    BrokerSession session = sessions.getSession(broker);
    return !session.hasExited
        && request.currentMetadataOffset() >= session.appliedOffset
        && HeartbeatStates.isRenewal(session.directHeartbeat, request);
  }

  /** Returns whether the broker may shut down now. */
  private boolean advanceState(
      BrokerHeartbeatRequest request, ChangeSet changes, Broker broker, boolean isCaughtUp) {
    if (broker.isFenced()) {
      if (!request.wantShutDown()) {
        BrokerExits.removeExit(changes, broker);
      }
      if (isCaughtUp
          && request.currentMetadataOffset() >= sessions.getMinUnfencingOffset()
          && !request.wantFence()
          && !request.wantShutDown()) {
        LOG.info("Unfencing broker {} (epoch {}): it has caught up", broker.id(), broker.epoch());
        changes.append(
            BrokerFencing.beginChange(broker)
                .setFenced(BrokerRegistrationChangeRecord.UNFENCE)
                .build());
        elections.electAfterUnfencing(changes, broker.id());
      }
      return request.wantShutDown();
    }
    if (broker.isInControlledShutdown() || (request.wantShutDown() && !request.wantFence())) {
      return shutdowns.advanceShutdown(changes, broker);
    }
    if (request.wantFence()) {
      fencing.fenceBroker(changes, broker, "it asked to be fenced");
    }
    return request.wantShutDown();
  }

  private void updateDirectories(BrokerHeartbeatRequest request, ChangeSet changes, Broker broker) {
    if (!Collections.disjoint(broker.logDirs(), request.offlineLogDirs())) {
      LOG.warn(
          "Broker {} reports offline log directories {}", broker.id(), request.offlineLogDirs());
      elections.removeOfflineReplicas(changes, broker.id(), request.offlineLogDirs());
      List<Uuid> remaining =
          broker.logDirs().stream()
              .filter(directoryId -> !request.offlineLogDirs().contains(directoryId))
              .toList();
      // An empty list would mean "unchanged". A broker without any directory exits by itself.
      if (!remaining.isEmpty()) {
        changes.append(BrokerFencing.beginChange(broker).setLogDirs(remaining).build());
      }
    }
    List<Uuid> cordoned = request.cordonedLogDirs();
    List<Uuid> stored = broker.cordonedLogDirs();
    if (cordoned != null
        && changes.getImage().metadataVersion().supportsCordonedDirectories()
        && (stored == null || !Set.copyOf(stored).equals(Set.copyOf(cordoned)))) {
      changes.append(BrokerFencing.beginChange(broker).setCordonedLogDirs(cordoned).build());
    }
  }
}
