package io.towline.broker.produce;

import static java.util.Objects.requireNonNull;

import io.netty.util.AttributeKey;
import io.towline.broker.partition.AppendOutcome;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.Scheduler;
import io.towline.broker.replication.Peers;
import io.towline.config.Config;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.NodeOverrides;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.MemoryLimitException;
import io.towline.network.NetworkSettings;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of a {@link KafkajsRequest} that this broker refused as a non-leader to their
 * leaders. The retry of kafkajs after such an error omits the records of every broker that has
 * answered, and still reports a success. Thread-safe.
 */
public final class ProduceForwarder {
  /** The client id of forwarded requests, which are never forwarded again. */
  public static final String CLIENT_ID = "towline-produce-forwarder";

  /** Covers the pauses for which stock moves no leader: broker.session.timeout.ms is 9 s. */
  public static final int TIMEOUT_MS = 10_000;

  public static final int RETRY_BACKOFF_MS = 20;

  /** The heap of one {@link Forwarding} and its request. */
  private static final long FORWARDING_BYTES = 1_024;

  private static final AttributeKey<ForwardingRoutes> ROUTES =
      AttributeKey.valueOf(ProduceForwarder.class, "routes");

  private final LocalBroker broker;
  private final Scheduler scheduler;
  private final Peers peers;
  private final ForwardingChannels channels;
  private final LeaderOutcomes outcomes;
  private final OutageMonitor outages;

  /** The connections of {@code peers} must have {@link #CLIENT_ID}. */
  public ProduceForwarder(Config config, LocalBroker broker, Peers peers) {
    this.broker = broker;
    this.peers = peers;
    scheduler = broker.getScheduler();
    channels =
        new ForwardingChannels(
            peers,
            scheduler,
            () ->
                NodeOverrides.read(config, broker.getImage())
                    .resolveConfig(key -> key.startsWith(NetworkSettings.MAX_CONNECTIONS.name())));
    outcomes = new LeaderOutcomes(broker, channels);
    outages = new OutageMonitor(broker.getLease(), scheduler, TIMEOUT_MS);
  }

  /** Whether another broker has charged {@code exchange} to its client's quota. */
  public static boolean isForwarded(Exchange<?, ?> exchange) {
    return CLIENT_ID.equals(exchange.clientId())
        && exchange.request() instanceof ProduceRequest
        && exchange.connection().isOnPeerListener()
        && exchange.caller().isAllowedOnCluster(AclOperation.CLUSTER_ACTION);
  }

  public Peers getPeers() {
    return peers;
  }

  /** Returns false if the client of {@code connection} may have given up and retried elsewhere. */
  public boolean mayForward(Connection connection) {
    return connection.isOpen() && !outages.hasRecentOutage();
  }

  /** Returns the hooks for a request that another broker has forwarded. */
  public ForwardingHooks getLeaderHooks() {
    return outcomes;
  }

  /** Must be called by the handler of {@code exchange}, whose request is {@code request}. */
  public Operation startOperation(
      Exchange<ProduceRequest, ProduceResponse> exchange, KafkajsRequest request) {
    return new Operation(exchange, request);
  }

  private static @Nullable Partition findPartition(MetadataImage image, ForwardingRoutes.Key key) {
    Topic topic = image.getTopic(key.topic());
    return topic == null || key.index() < 0 ? null : image.getPartition(topic.id(), key.index());
  }

  /**
   * One request of a client. A refused batch is forwarded once the earlier requests are answered,
   * and no later request is handled meanwhile. Once a leader has accepted one, the following
   * batches for it are pipelined: if it refuses one of them, it refuses the later ones too.
   */
  public final class Operation implements ForwardingHooks {
    private final Exchange<ProduceRequest, ProduceResponse> exchange;
    private final KafkajsRequest request;
    private final ForwardingRoutes routes;
    private final ForwardingRoutes.Progress progress =
        new ForwardingRoutes.Progress(new CompletableFuture<>(), new CompletableFuture<>());
    private final ForwardingRoutes.Progress previous;

    /** The routes at the request's arrival. */
    private final Map<ForwardingRoutes.Key, ForwardingRoutes.Route> knownRoutes = new HashMap<>(0);

    private final Set<ForwardingRoutes.Key> pipelinedKeys = new HashSet<>(0);

    /** The attempts of each leader's next request. Only the scheduler's thread uses them. */
    private final Map<RequestSender, Map<ForwardingRoutes.Key, Forwarding>> queuedAttempts =
        new LinkedHashMap<>(0);

    private Operation(Exchange<ProduceRequest, ProduceResponse> exchange, KafkajsRequest request) {
      this.exchange = exchange;
      this.request = request;
      routes = exchange.connection().getOrCreateAttribute(ROUTES, ForwardingRoutes::new);
      previous = routes.addRequest(progress, scheduler.getNowMs());
      for (ProduceRequest.Topic topic : exchange.request().topicData()) {
        topic
            .partitionData()
            .forEach(data -> readRoute(new ForwardingRoutes.Key(topic.name(), data.index())));
      }
    }

    private void readRoute(ForwardingRoutes.Key key) {
      ForwardingRoutes.Route route = routes.findRoute(key);
      if (route == null) {
        return;
      }
      knownRoutes.put(key, route);
      Partition partition = findPartition(broker.getImage(), key);
      if (partition != null
          && partition.leaderEpoch() == route.leaderEpoch()
          && partition.leader() != broker.getId()) {
        pipelinedKeys.add(key);
      } else {
        routes.removeRoute(key);
      }
    }

    @Override
    public boolean mustForward(String topic, int index) {
      return knownRoutes.containsKey(new ForwardingRoutes.Key(topic, index));
    }

    @Override
    public void handleNotLeader(String topic, int index) {
      if (!pipelinedKeys.contains(new ForwardingRoutes.Key(topic, index))) {
        Runnable resumption = exchange.connection().suspendRequests();
        Futures.handleResult(progress.response(), (_, _) -> resumption.run());
      }
    }

    @Override
    public CompletableFuture<AppendOutcome> fetchOutcome(PartitionId id, RecordBatch batch) {
      return outcomes.fetchOutcome(id, batch);
    }

    /**
     * Sends {@code response} with the leaders' results in place of NOT_LEADER_OR_FOLLOWER, as far
     * as they arrive in time.
     */
    public void forwardRefused(ProduceResponse response) {
      List<Forwarding> forwardings = listForwardings(response);
      Futures.handleResult(
          previous.dispatch(),
          (_, _) -> {
            if (!forwardings.isEmpty()) {
              // One thread sends all batches, so they leave in the order of these calls.
              scheduler.execute(() -> {
                forwardings.forEach(Forwarding::start);
                sendQueuedAttempts();
              });
            }
            progress.dispatch().complete(true);
          });
      Futures.handleResult(
          CompletableFuture.allOf(
              Stream.concat(
                      Stream.of(previous.response()),
                      forwardings.stream().map(forwarding -> forwarding.completion))
                  .toArray(CompletableFuture<?>[]::new)),
          (_, _) -> {
            routes.removeRequest();
            exchange.sendResponse(response);
            progress.response().complete(true);
          });
    }

    /** Stock serves one request of a connection at a time, so a leader's batches share one. */
    private void queueAttempt(RequestSender sender, Forwarding forwarding) {
      if (queuedAttempts.getOrDefault(sender, Map.of()).containsKey(forwarding.key)) {
        // A response has one result for each partition.
        sendQueuedAttempts();
      }
      if (queuedAttempts.isEmpty()) {
        scheduler.execute(this::sendQueuedAttempts);
      }
      queuedAttempts
          .computeIfAbsent(sender, _ -> new LinkedHashMap<>())
          .put(forwarding.key, forwarding);
    }

    private void sendQueuedAttempts() {
      var versions = new VersionRange(request.getVersion(), request.getVersion());
      queuedAttempts.forEach((sender, attempts) -> {
        ProduceRequest forwarded =
            request.createRequest(
                attempts.values().stream().map(attempt -> attempt.batch).toList());
        Futures.handleResult(
            sender.send(forwarded, versions, TIMEOUT_MS),
            (response, _) -> handleResponse(attempts, response));
      });
      queuedAttempts.clear();
    }

    private void handleResponse(
        Map<ForwardingRoutes.Key, Forwarding> attempts, @Nullable ProduceResponse response) {
      var results = new HashMap<ForwardingRoutes.Key, ProduceResponse.Partition>();
      if (response != null) {
        if (response.throttleTimeMs() > 0) {
          routes.recordThrottle();
        }
        for (ProduceResponse.Topic topic : response.responses()) {
          topic
              .partitionResponses()
              .forEach(result ->
                  results.put(new ForwardingRoutes.Key(topic.name(), result.index()), result));
        }
      }
      attempts.forEach((key, attempt) -> attempt.handleResult(results.get(key)));
    }

    private List<Forwarding> listForwardings(ProduceResponse response) {
      var forwardings = new ArrayList<Forwarding>(0);
      long nowMs = scheduler.getNowMs();
      for (int topicSlot = 0; topicSlot < response.responses().size(); topicSlot++) {
        ProduceResponse.Topic topic = response.responses().get(topicSlot);
        List<ProduceResponse.Partition> results = topic.partitionResponses();
        for (int slot = 0; slot < results.size(); slot++) {
          if (results.get(slot).errorCode() != ErrorCode.NOT_LEADER_OR_FOLLOWER.code()) {
            continue;
          }
          var key = new ForwardingRoutes.Key(topic.name(), results.get(slot).index());
          ForwardingRoutes.Route route = knownRoutes.get(key);
          if (route != null
              && pipelinedKeys.contains(key)
              && (route.isExpired(nowMs) || routes.takeOverload(nowMs))) {
            // The refusal makes the client refresh its metadata.
            routes.removeRoute(key);
            continue;
          }
          KafkajsRequest.Batch batch = request.extractBatch(topicSlot, slot);
          try {
            // The sender encodes a copy of the batch.
            exchange.memory().reserve(FORWARDING_BYTES + batch.sizeBytes());
          } catch (MemoryLimitException _) {
            continue;
          }
          forwardings.add(new Forwarding(this, key, batch, results, slot));
        }
      }
      return forwardings;
    }
  }

  /** The attempts for one batch. Until one succeeds, {@code results} keeps the local refusal. */
  private final class Forwarding {
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private final Operation operation;
    private final ForwardingRoutes.Key key;
    private final KafkajsRequest.Batch batch;
    private final List<ProduceResponse.Partition> results;
    private final int slot;
    private final long retryDeadlineMs;
    private int leaderEpoch = -1;
    private boolean isStockLeader;

    Forwarding(
        Operation operation,
        ForwardingRoutes.Key key,
        KafkajsRequest.Batch batch,
        List<ProduceResponse.Partition> results,
        int slot) {
      this.operation = operation;
      this.key = key;
      this.batch = batch;
      this.results = results;
      this.slot = slot;
      retryDeadlineMs =
          scheduler.getNowMs() + Math.min(TIMEOUT_MS, operation.request.getTimeoutMs());
    }

    void start() {
      MetadataImage image = broker.getImage();
      Partition partition = findPartition(image, key);
      if (partition != null
          && operation.pipelinedKeys.contains(key)
          && partition.leaderEpoch()
              == requireNonNull(operation.knownRoutes.get(key)).leaderEpoch()) {
        sendBatch(image);
      } else {
        sendAfterPredecessors(0);
      }
    }

    private void sendAfterPredecessors(int delayMs) {
      Futures.handleResult(
          operation.previous.response(),
          (_, _) -> scheduler.schedule(() -> sendBatch(broker.getImage()), delayMs));
    }

    private void sendBatch(MetadataImage image) {
      Partition partition = findPartition(image, key);
      if (partition == null || !mayForward(operation.exchange.connection())) {
        completion.complete(null);
        return;
      }
      // The leader can be this broker again, which then connects to itself.
      Broker leader = partition.hasLeader() ? image.getBroker(partition.leader()) : null;
      RequestSender sender = leader == null ? null : channels.getSender(operation.routes, leader);
      if (sender == null) {
        finishAttempt(/* isRetriable= */ true);
        return;
      }
      leaderEpoch = partition.leader() == broker.getId() ? -1 : partition.leaderEpoch();
      isStockLeader = broker.isStockBroker(partition.leader());
      operation.queueAttempt(sender, this);
    }

    private void handleResult(ProduceResponse.@Nullable Partition result) {
      ErrorCode error =
          result == null ? ErrorCode.NETWORK_EXCEPTION : ErrorCode.forCode(result.errorCode());
      boolean isRetried = false;
      switch (error) {
        // A batch that may be stored is sent again only if its sequence prevents a duplicate.
        case NETWORK_EXCEPTION -> isRetried = batch.isIdempotent();
        case NOT_LEADER_OR_FOLLOWER -> isRetried = batch.isIdempotent() || !isStockLeader;
        // The leader checks the ACLs of this broker's principal, not the client's.
        case TOPIC_AUTHORIZATION_FAILED, TRANSACTIONAL_ID_AUTHORIZATION_FAILED -> {}
        default -> results.set(slot, requireNonNull(result));
      }
      if (error == ErrorCode.NONE && leaderEpoch >= 0 && !operation.pipelinedKeys.contains(key)) {
        operation.routes.addRoute(
            key, new ForwardingRoutes.Route(leaderEpoch, scheduler.getNowMs()));
      }
      finishAttempt(isRetried);
    }

    private void finishAttempt(boolean isRetriable) {
      if (isRetriable && scheduler.getNowMs() < retryDeadlineMs) {
        sendAfterPredecessors(RETRY_BACKOFF_MS);
      } else {
        completion.complete(null);
      }
    }
  }
}
