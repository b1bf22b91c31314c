package io.towline.coordinator.transaction;

import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersResponse;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The transaction coordinator's requests to other nodes. Each calls back once, on any thread. */
public interface ClusterAccess extends MetadataCatchUp.OffsetQuery {
  /** Calls back with an unused producer id, or with -1. */
  void allocateProducerId(LongConsumer callback);

  /**
   * Sends {@code marker} to a leader, and calls back with the outcomes that are known.
   *
   * @param isCancelled checked before a queued marker is sent
   */
  void sendMarker(
      int brokerId,
      WriteTxnMarkersRequest.Marker marker,
      BooleanSupplier isCancelled,
      Consumer<List<WriteTxnMarkersResponse.Topic>> callback);
}
