package io.towline.broker.share;

import io.netty.util.AttributeKey;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.manager.ReplicaSettings;
import io.towline.broker.partition.DiskExecutor;
import io.towline.broker.sharestate.ShareRequests;
import io.towline.broker.sharestate.ShareStateAccess;
import io.towline.config.Config;
import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.ResourceBudget;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.sharestate.ShareSettings;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.extension.IsolationLeaseSignal;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import io.towline.protocol.message.share.ShareAcknowledgeResponse;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareFetchResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Serves ShareFetch and ShareAcknowledge. All state is confined to one thread. */
final class ShareFetchHandlers {
  private static final AttributeKey<Set<ShareSession>> SESSIONS =
      AttributeKey.valueOf(ShareFetchHandlers.class, "sessions");

  private final ShareContext context;
  private final IsolationLeases leases;
  private final ShareSessions sessions;
  private final SharePartitions partitions;
  private final DeadLetterWriter deadLetterWriter;
  private final int maxResponseBytes;

  ShareFetchHandlers(
      Config config,
      Scheduler scheduler,
      DiskExecutor diskExecutor,
      DataPlane plane,
      ShareStateAccess states,
      ResourceBudget resources,
      Consumer<CreateTopicsRequest.Topic> topicCreator) {
    context =
        new ShareContext(config, scheduler, diskExecutor, plane.getReplicas(), states, resources);
    leases = new IsolationLeases(context, plane.getPeers());
    sessions =
        new ShareSessions(
            context.pool,
            config.get(ShareSettings.MAX_SESSION_COUNT),
            (groupId, memberId) -> new ShareSession(groupId, memberId, leases, scheduler));
    deadLetterWriter = new DeadLetterWriter(context, plane.getPeers(), topicCreator);
    partitions = new SharePartitions(context, deadLetterWriter);
    maxResponseBytes = config.get(ReplicaSettings.FETCH_MAX_BYTES);
  }

  void registerApis(ApiRegistry registry) {
    registry.register(
        ShareFetchRequest.class,
        exchange -> {
          Set<ShareSession> connectionSessions =
              exchange
                  .connection()
                  .getOrCreateAttribute(SESSIONS, () -> watchConnection(exchange.connection()));
          context.scheduler.execute(() -> handleFetch(exchange, connectionSessions));
        });
    registry.register(
        ShareAcknowledgeRequest.class,
        exchange -> context.scheduler.execute(() -> handleAcknowledge(exchange)));
  }

  /** Takes every image in order, on any thread. */
  void handleMetadata(MetadataImage image) {
    context.formerLogs.handleMetadata(image);
    deadLetterWriter.handleMetadata(image);
  }

  private Set<ShareSession> watchConnection(Connection connection) {
    var connectionSessions = new LinkedHashSet<ShareSession>();
    connection.addCloseListener(() ->
        context.scheduler.execute(
            () -> List.copyOf(connectionSessions).forEach(sessions::closeSession)));
    return connectionSessions;
  }

  private void handleFetch(
      Exchange<ShareFetchRequest, ShareFetchResponse> exchange,
      Set<ShareSession> connectionSessions) {
    ShareFetchRequest request = exchange.request();
    ShareSession session;
    try {
      session = admitFetch(exchange, connectionSessions);
    } catch (ApiException e) {
      var refusal =
          new ShareFetchResponse(0, e.error().code(), e.getMessage(), 0, List.of(), List.of());
      // The client repeats the request at once.
      context.scheduler.schedule(
          () -> exchange.sendResponse(refusal),
          e.error() == ErrorCode.SHARE_SESSION_LIMIT_REACHED
              ? Math.max(0, request.maxWaitMs())
              : 0);
      return;
    }
    long arrivalSequence = context.takeSequence();
    int nextEpoch = session.epoch;
    var results = new PartitionResults(context.replicas, exchange.listenerName());
    Runnable responder =
        () -> exchange.sendResponse(results.createFetchResponse(getLockDurationMs(session)));
    acknowledgeRecords(
        exchange,
        session,
        request.topics(),
        request.isRenewAck(),
        request.shareSessionEpoch(),
        results,
        () -> {
          if (session.isClosed || session.epoch != nextEpoch || request.isRenewAck()) {
            responder.run();
            return;
          }
          session.cancelFetch();
          IntSupplier maxBytes =
              () ->
                  Math.min(
                      Math.clamp(request.maxBytes(), 1, Math.max(1, maxResponseBytes)),
                      exchange.memory().getResponseAllowanceBytes());
          new PendingShareFetch(
                  context, session, request, arrivalSequence, maxBytes, results, responder)
              .start(id -> partitions.attachPartition(session, exchange.caller(), id));
        });
  }

  private ShareSession admitFetch(
      Exchange<ShareFetchRequest, ?> exchange, Set<ShareSession> connectionSessions) {
    ShareFetchRequest request = exchange.request();
    String groupId = authorizeGroup(exchange.caller(), request.groupId());
    String memberId = ShareRequests.requireMemberId(request.memberId());
    ApiException.requireValidRequest(
        !request.isRenewAck()
            || (request.maxBytes()
                    | request.minBytes()
                    | request.maxRecords()
                    | request.maxWaitMs())
                == 0,
        "maxBytes, minBytes, maxRecords and maxWaitMs must be 0 if isRenewAck is true.");
    ShareSession session;
    if (request.shareSessionEpoch() != ShareFetchRequest.INITIAL_EPOCH) {
      session =
          sessions.continueSession(
              groupId,
              memberId,
              request.shareSessionEpoch(),
              exchange.connection().getOpenTimeMs());
    } else {
      ApiException.requireValidRequest(
          request.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .allMatch(partition -> partition.acknowledgementBatches().isEmpty()),
          "The first request of a share session cannot acknowledge records.");
      // Nothing would end the session of a connection whose close listener has run.
      ApiException.requireValidRequest(exchange.connection().isOpen(), "The connection is closed.");
      session =
          sessions.openSession(
              groupId, memberId, connectionSessions, exchange.connection().getOpenTimeMs());
    }
    sessions.updatePartitions(session, request);
    return session;
  }

  private void handleAcknowledge(
      Exchange<ShareAcknowledgeRequest, ShareAcknowledgeResponse> exchange) {
    ShareAcknowledgeRequest request = exchange.request();
    IsolationLeaseSignal signal = IsolationLeaseSignal.decode(request);
    if (signal != null) {
      ErrorCode error =
          exchange.caller().authorizeCluster(AclOperation.CLUSTER_ACTION)
              ? leases.applySignal(signal)
              : ErrorCode.CLUSTER_AUTHORIZATION_FAILED;
      exchange.sendResponse(
          new ShareAcknowledgeResponse(0, error.code(), null, 0, List.of(), List.of()));
      return;
    }
    ShareSession session;
    try {
      session =
          sessions.continueSession(
              authorizeGroup(exchange.caller(), request.groupId()),
              ShareRequests.requireMemberId(request.memberId()),
              request.shareSessionEpoch(),
              exchange.connection().getOpenTimeMs());
    } catch (ApiException e) {
      exchange.sendResponse(
          new ShareAcknowledgeResponse(
              0, e.error().code(), e.getMessage(), 0, List.of(), List.of()));
      return;
    }
    var results = new PartitionResults(context.replicas, exchange.listenerName());
    acknowledgeRecords(
        exchange,
        session,
        request.topics(),
        request.isRenewAck(),
        request.shareSessionEpoch(),
        results,
        () -> exchange.sendResponse(results.createAcknowledgeResponse(getLockDurationMs(session))));
  }

  private void acknowledgeRecords(
      Exchange<?, ?> exchange,
      ShareSession session,
      List<AcknowledgedTopic> topics,
      boolean isRenewal,
      int sessionEpoch,
      PartitionResults results,
      Runnable continuation) {
    Runnable completion =
        () -> {
          if (!session.isClosed) {
            session.isolation.handleAcknowledgements();
          }
          if (sessionEpoch == ShareFetchRequest.FINAL_EPOCH) {
            sessions.closeSession(session);
          }
          continuation.run();
        };
    new PendingAcknowledgements(results, completion)
        .start(
            topics,
            isRenewal,
            session.memberId,
            id -> partitions.attachPartition(session, exchange.caller(), id),
            context.scheduler);
  }

  private String authorizeGroup(Caller caller, @Nullable String groupId) {
    ShareRequests.requireEnabled(context.getImage());
    if (groupId == null || groupId.isBlank()) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "Invalid group id in the request.");
    }
    if (!caller.authorize(AclOperation.READ, ResourceType.GROUP, groupId)) {
      throw new ApiException(ErrorCode.GROUP_AUTHORIZATION_FAILED);
    }
    ShardContext.checkLengths(groupId);
    return groupId;
  }

  private int getLockDurationMs(ShareSession session) {
    return context.resolvePolicy(session.groupId).lockDurationMs();
  }
}
