package io.towline.broker.produce;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.Scheduler;
import io.towline.broker.replication.Peers;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.MemoryLimitException;
import io.towline.network.RequestMemory;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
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
  static final int TIMEOUT_MS = 10_000;

  static final int RETRY_BACKOFF_MS = 20;

  /** The heap of one {@link Forwarding} and its request. */
  private static final long FORWARDING_BYTES = 1_024;

  private record Channel(long brokerEpoch, RequestSender sender) {}

  private final LocalBroker broker;
  private final Scheduler scheduler;
  private final Peers peers;
  private final OutageMonitor outages;
  private final Map<Integer, Channel> channels = new ConcurrentHashMap<>();

  /** The connections of {@code peers} must have {@link #CLIENT_ID}. */
  public ProduceForwarder(LocalBroker broker, Peers peers) {
    this.broker = broker;
    this.peers = peers;
    scheduler = broker.getScheduler();
    outages = new OutageMonitor(broker.getLease(), scheduler, TIMEOUT_MS);
  }

  /**
   * Whether another broker has authorized {@code exchange} and charged it to its client's quota.
   */
  public static boolean isForwarded(Exchange<?, ?> exchange) {
    return exchange.request() instanceof ProduceRequest
        && CLIENT_ID.equals(exchange.clientId())
        && exchange.caller().isAllowedOnCluster(AclOperation.CLUSTER_ACTION);
  }

  /**
   * Replaces each NOT_LEADER_OR_FOLLOWER in {@code response} with the leader's result, if that
   * arrives in time. The future completes when that has ended, and not before {@code predecessor}.
   *
   * @param predecessor completes once the earlier requests of the connection are answered
   * @param isClientConnected is false once the client may have retried elsewhere
   */
  public CompletableFuture<?> forwardRefused(
      KafkajsRequest request,
      ProduceResponse response,
      CompletableFuture<?> predecessor,
      BooleanSupplier isClientConnected,
      RequestMemory memory) {
    long deadlineMs = scheduler.getNowMs() + Math.min(TIMEOUT_MS, request.getTimeoutMs());
    var completions = new ArrayList<CompletableFuture<?>>(List.of(predecessor));
    for (int topicSlot = 0; topicSlot < response.responses().size(); topicSlot++) {
      List<ProduceResponse.Partition> results =
          response.responses().get(topicSlot).partitionResponses();
      for (int slot = 0; slot < results.size(); slot++) {
        if (results.get(slot).errorCode() == ErrorCode.NOT_LEADER_OR_FOLLOWER.code()) {
          KafkajsRequest.Batch batch = request.extractBatch(topicSlot, slot);
          try {
            // The sender encodes a copy of the batch.
            memory.reserve(FORWARDING_BYTES + batch.sizeBytes());
          } catch (MemoryLimitException _) {
            continue;
          }
          var forwarding =
              new Forwarding(
                  batch, request.getVersion(), results, slot, deadlineMs, isClientConnected);
          completions.add(forwarding.completion);
          Futures.handleResult(predecessor, (_, _) -> scheduler.execute(forwarding::sendBatch));
        }
      }
    }
    return CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new));
  }

  private @Nullable RequestSender getSender(Broker leader) {
    Channel channel =
        channels.compute(
            leader.id(),
            (_, existing) -> {
              if (existing != null && existing.brokerEpoch == leader.epoch()) {
                return existing;
              }
              if (existing != null) {
                existing.sender.close();
              }
              RequestSender sender = peers.connect(leader);
              return sender == null ? null : new Channel(leader.epoch(), sender);
            });
    return channel == null ? null : channel.sender;
  }

  /** The attempts for one batch. Until one succeeds, {@code results} keeps the local refusal. */
  private final class Forwarding {
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private final KafkajsRequest.Batch batch;
    private final VersionRange versions;
    private final List<ProduceResponse.Partition> results;
    private final int slot;
    private final long retryDeadlineMs;
    private final BooleanSupplier isAwaited;

    Forwarding(
        KafkajsRequest.Batch batch,
        short version,
        List<ProduceResponse.Partition> results,
        int slot,
        long retryDeadlineMs,
        BooleanSupplier isAwaited) {
      this.batch = batch;
      versions = new VersionRange(version, version);
      this.results = results;
      this.slot = slot;
      this.retryDeadlineMs = retryDeadlineMs;
      this.isAwaited = isAwaited;
    }

    void sendBatch() {
      MetadataImage image = broker.getImage();
      Topic topic = image.getTopic(batch.request().topicData().getFirst().name());
      Partition partition =
          topic == null ? null : image.getPartition(topic.id(), results.get(slot).index());
      if (partition == null || !isAwaited.getAsBoolean() || outages.hasRecentOutage()) {
        completion.complete(null);
        return;
      }
      // The leader can be this broker again, which then connects to itself.
      Broker leader = partition.hasLeader() ? image.getBroker(partition.leader()) : null;
      RequestSender sender = leader == null ? null : getSender(leader);
      if (sender == null) {
        finishAttempt(/* isRetriable= */ true);
        return;
      }
      boolean isStockLeader = broker.isStockBroker(requireNonNull(leader).id());
      Futures.handleResult(
          sender.send(batch.request(), versions, TIMEOUT_MS),
          (response, _) -> handleResult(findResult(response), isStockLeader));
    }

    private void handleResult(ProduceResponse.@Nullable Partition result, boolean isStockLeader) {
      ErrorCode error =
          result == null ? ErrorCode.NETWORK_EXCEPTION : ErrorCode.forCode(result.errorCode());
      boolean isRetried = false;
      switch (error) {
        // A batch that may be stored is sent again only if its sequence prevents a duplicate.
        case NETWORK_EXCEPTION -> isRetried = batch.isIdempotent();
        case NOT_LEADER_OR_FOLLOWER -> isRetried = batch.isIdempotent() || !isStockLeader;
        // A stock leader checks the ACLs of this broker's principal, not the client's.
        case TOPIC_AUTHORIZATION_FAILED, TRANSACTIONAL_ID_AUTHORIZATION_FAILED -> {}
        default -> results.set(slot, requireNonNull(result));
      }
      finishAttempt(isRetried);
    }

    private void finishAttempt(boolean isRetriable) {
      if (isRetriable && scheduler.getNowMs() < retryDeadlineMs) {
        scheduler.schedule(this::sendBatch, RETRY_BACKOFF_MS);
      } else {
        completion.complete(null);
      }
    }

    private static ProduceResponse.@Nullable Partition findResult(
        @Nullable ProduceResponse response) {
      return response == null
          ? null
          : response.responses().stream()
              .flatMap(topic -> topic.partitionResponses().stream())
              .findFirst()
              .orElse(null);
    }
  }
}
