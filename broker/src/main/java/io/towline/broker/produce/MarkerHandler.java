package io.towline.broker.produce;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.util.AttributeKey;
import io.towline.broker.partition.AppendRequest;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Replicas;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.TopicNames;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest.Marker;
import io.towline.protocol.message.transaction.WriteTxnMarkersResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves WriteTxnMarkers. A marker is acknowledged like a batch with {@code acks=all}. Thread-safe.
 */
public final class MarkerHandler {
  /** Below the 30 s after which a coordinator or an admin client abandons a request by default. */
  private static final int TIMEOUT_MS = 25_000;

  private static final AttributeKey<Long> PREVIOUS_ARRIVAL_MS =
      AttributeKey.valueOf(MarkerHandler.class, "previousArrivalMs");

  private final Replicas replicas;

  @GuardedBy("itself")
  private final MarkerOrder order = new MarkerOrder();

  private volatile @Nullable BiFunction<Integer, Marker, CompletableFuture<ErrorCode>>
      offsetsWriter;

  public MarkerHandler(Replicas replicas) {
    this.replicas = replicas;
  }

  /** Sets what writes a marker to a partition of {@code __consumer_offsets}, given its index. */
  public void setOffsetsWriter(BiFunction<Integer, Marker, CompletableFuture<ErrorCode>> writer) {
    offsetsWriter = writer;
  }

  /** Serves another broker's coordinator, or an operator who aborts a transaction. */
  public void handle(
      Exchange<WriteTxnMarkersRequest, WriteTxnMarkersResponse> exchange, Scheduler scheduler) {
    Connection connection = exchange.connection();
    long nowMs = scheduler.getNowMs();
    long minSendTimeMs =
        Objects.requireNonNullElseGet(
            connection.attributes().attr(PREVIOUS_ARRIVAL_MS).getAndSet(nowMs),
            () ->
                MarkerOrder.getFirstMinSendTimeMs(
                    connection.getOpenTimeMs(), replicas.getBroker().getImage()));
    var arrival = new MarkerOrder.Arrival(exchange.correlationId(), minSendTimeMs, nowMs);
    Caller caller = exchange.caller();
    boolean isAuthorized =
        caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION)
            || caller.authorizeCluster(AclOperation.ALTER);
    new Operation(scheduler, arrival, exchange::sendResponse)
        .start(exchange.request(), isAuthorized);
  }

  /** Serves this broker's coordinator. */
  public void writeMarkers(
      WriteTxnMarkersRequest request,
      Scheduler scheduler,
      Consumer<WriteTxnMarkersResponse> responder) {
    scheduler.execute(() -> new Operation(scheduler, null, responder).start(request, true));
  }

  /** One request in progress, confined to {@code scheduler}. */
  private final class Operation {
    private final Scheduler scheduler;
    private final Consumer<WriteTxnMarkersResponse> responder;

    /** Null for this broker's coordinator, whose markers cannot be reordered. */
    private final MarkerOrder.@Nullable Arrival arrival;

    /** By producer id and topic name. A stock coordinator reads one element for each producer. */
    private final Map<Long, Map<String, WriteTxnMarkersResponse.Topic>> results =
        new LinkedHashMap<>();

    private int pendingCount = 1;

    Operation(
        Scheduler scheduler,
        MarkerOrder.@Nullable Arrival arrival,
        Consumer<WriteTxnMarkersResponse> responder) {
      this.arrival = arrival;
      this.scheduler = scheduler;
      this.responder = responder;
    }

    void start(WriteTxnMarkersRequest request, boolean isAuthorized) {
      for (Marker marker : request.markers()) {
        var topicResults = results.computeIfAbsent(marker.producerId(), _ -> new LinkedHashMap<>());
        for (WriteTxnMarkersRequest.Topic topic : marker.topics()) {
          List<WriteTxnMarkersResponse.Partition> partitions =
              topicResults
                  .computeIfAbsent(
                      topic.name(),
                      name -> new WriteTxnMarkersResponse.Topic(name, new ArrayList<>()))
                  .partitions();
          // A repeated index would turn 4 bytes of the request into another batch and waiter.
          for (int index : Arrays.stream(topic.partitionIndexes()).distinct().toArray()) {
            pendingCount++;
            Consumer<ErrorCode> callback =
                error -> {
                  partitions.add(new WriteTxnMarkersResponse.Partition(index, error.code()));
                  countDown();
                };
            if (isAuthorized) {
              writeMarker(marker, topic.name(), index, callback);
            } else {
              callback.accept(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
            }
          }
        }
      }
      countDown();
    }

    private void writeMarker(Marker marker, String topic, int index, Consumer<ErrorCode> callback) {
      try {
        PartitionReplica replica = replicas.require(topic, index);
        if (marker.producerId() < 0 || marker.producerEpoch() < 0) {
          throw new ApiException(ErrorCode.INVALID_REQUEST);
        }
        if (arrival == null || marker.endsEarlierEpoch()) {
          appendMarker(marker, replica, callback);
          return;
        }
        // The lock keeps a retry from overtaking a marker between its admission and its append.
        synchronized (order) {
          if (!order.admitMarker(marker, arrival, replica.getElectionTimeMs())) {
            throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
          }
          appendMarker(marker, replica, callback);
        }
      } catch (ApiException e) {
        callback.accept(e.error());
      }
    }

    private void appendMarker(
        Marker marker, PartitionReplica replica, Consumer<ErrorCode> callback) {
      var writer = offsetsWriter;
      if (writer != null && replica.getTopic().equals(TopicNames.CONSUMER_OFFSETS)) {
        Futures.handleResult(
            writer.apply(replica.getId().index(), marker),
            (error, _) ->
                scheduler.execute(() ->
                    callback.accept(
                        Objects.requireNonNullElse(error, ErrorCode.NOT_LEADER_OR_FOLLOWER))));
      } else {
        replica.appendMarker(
            marker,
            new AppendRequest(PartitionReplica.ANY_EPOCH, true, TIMEOUT_MS, scheduler, callback));
      }
    }

    private void countDown() {
      if (--pendingCount == 0) {
        responder.accept(
            new WriteTxnMarkersResponse(
                results.entrySet().stream()
                    .map(entry ->
                        new WriteTxnMarkersResponse.Marker(
                            entry.getKey(), List.copyOf(entry.getValue().values())))
                    .toList()));
      }
    }
  }
}
