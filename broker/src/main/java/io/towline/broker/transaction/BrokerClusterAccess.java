package io.towline.broker.transaction;

import static java.util.Objects.requireNonNull;

import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.metadata.MetadataConfirmer;
import io.towline.broker.metadata.TopicNameCheck;
import io.towline.broker.peer.PeerClient;
import io.towline.broker.produce.ProducerIdAllocator;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.transaction.ClusterAccess;
import io.towline.coordinator.transaction.NamedPartition;
import io.towline.metadata.MetadataImage;
import io.towline.network.Futures;
import io.towline.network.VersionRange;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersResponse;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Sends a transaction coordinator's requests. Markers for this broker's own partitions use no
 * connection.
 */
public final class BrokerClusterAccess implements ClusterAccess {
  /**
   * Long, because a repeated marker that overtakes the first lets that one arrive in the next
   * transaction.
   */
  private static final int MARKER_TIMEOUT_MS = 30_000;

  /** From this {@code transaction.version}, every leader adds its partition to the transaction. */
  private static final int IMPLICIT_ADDITION_VERSION = 2;

  private final DataPlane plane;
  private final Supplier<MetadataImage> images;
  private final TopicNameCheck nameCheck;
  private final Scheduler scheduler;
  private final ProducerIdAllocator producerIds;
  private final MetadataConfirmer metadataConfirmer;
  private final PeerClient<WriteTxnMarkersRequest.Marker, WriteTxnMarkersResponse> channel;

  public BrokerClusterAccess(
      DataPlane plane,
      CoordinatorThread thread,
      ProducerIdAllocator producerIds,
      MetadataConfirmer metadataConfirmer,
      TopicNameCheck nameCheck) {
    this.plane = plane;
    this.producerIds = producerIds;
    this.metadataConfirmer = metadataConfirmer;
    this.nameCheck = nameCheck;
    images = thread.images();
    scheduler = thread.scheduler();
    channel =
        new PeerClient<>(
            plane.getPeers(),
            thread.images(),
            WriteTxnMarkersRequest::new,
            VersionRange.ALL,
            MARKER_TIMEOUT_MS);
  }

  @Override
  public void allocateProducerId(LongConsumer callback) {
    producerIds.allocateId(response -> callback.accept(response.producerId()));
  }

  @Override
  public void queryMetadataOffset(LongConsumer callback) {
    Futures.handleResult(
        metadataConfirmer.queryOffset(), (offset, _) -> callback.accept(requireNonNull(offset)));
  }

  @Override
  public void sendMarker(
      int brokerId,
      WriteTxnMarkersRequest.Marker marker,
      BooleanSupplier isCancelled,
      Consumer<List<WriteTxnMarkersResponse.Topic>> callback) {
    if (marker.transactionVersion() >= IMPLICIT_ADDITION_VERSION) {
      writeMarker(brokerId, marker, isCancelled, callback);
      return;
    }
    // A stock leader may accept records without a verification, in a re-created topic that the
    // image does not have yet. The marker would then go to the deleted topic of that name. The
    // image may also lack that leader's registration.
    Futures.handleResult(
        nameCheck.waitUntilNoTopicIsReplaced(),
        (isCurrent, _) -> {
          if (requireNonNull(isCurrent)
              && !isCancelled.getAsBoolean()
              && leadsAll(brokerId, marker)) {
            writeMarker(brokerId, marker, isCancelled, callback);
          } else {
            callback.accept(List.of());
          }
        });
  }

  private boolean leadsAll(int brokerId, WriteTxnMarkersRequest.Marker marker) {
    MetadataImage image = images.get();
    return marker.topics().stream()
        .flatMap(topic -> NamedPartition.streamPartitions(topic.name(), topic.partitionIndexes()))
        .map(partition -> partition.findState(image))
        .allMatch(state -> state != null && state.leader() == brokerId);
  }

  private void writeMarker(
      int brokerId,
      WriteTxnMarkersRequest.Marker marker,
      BooleanSupplier isCancelled,
      Consumer<List<WriteTxnMarkersResponse.Topic>> callback) {
    if (brokerId == plane.getReplicas().getBroker().getId()) {
      plane
          .getMarkerHandler()
          .writeMarkers(
              new WriteTxnMarkersRequest(List.of(marker)),
              scheduler,
              response -> callback.accept(findResults(response, marker.producerId())));
    } else {
      channel.sendCall(
          brokerId,
          new PeerClient.Call<>(
              marker.producerId(),
              marker,
              isCancelled,
              response ->
                  callback.accept(
                      response == null ? List.of() : findResults(response, marker.producerId()))));
    }
  }

  private static List<WriteTxnMarkersResponse.Topic> findResults(
      WriteTxnMarkersResponse response, long producerId) {
    return response.markers().stream()
        .filter(result -> result.producerId() == producerId)
        .flatMap(result -> result.topics().stream())
        .toList();
  }
}
