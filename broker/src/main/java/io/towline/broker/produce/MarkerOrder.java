package io.towline.broker.produce;

import io.towline.config.resource.BoundedMap;
import io.towline.metadata.MetadataView;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest.Marker;

/**
 * Detects a marker that may have been overtaken by its own retry. Below {@code transaction.version}
 * 2, it would end the producer's next transaction. See
 * journal/decisions/coordinators/delayed-requests.md. Not thread-safe.
 */
final class MarkerOrder {
  private static final int MAX_PRODUCER_COUNT = 10_000;

  /**
   * How a request arrived.
   *
   * @param correlationId from one sequence for all connections of a coordinator
   * @param minSendTimeMs the arrival of the connection's previous request, since each has one in
   *     flight
   */
  record Arrival(int correlationId, long minSendTimeMs, long timeMs) {}

  private record LatestMarker(int coordinatorEpoch, Arrival arrival) {}

  /** By producer id, least recently used first. */
  private final BoundedMap<Long, LatestMarker> latestMarkers = new BoundedMap<>(MAX_PRODUCER_COUNT);

  private long evictedArrivalMs = Long.MIN_VALUE;

  /**
   * Returns {@link Arrival#minSendTimeMs} for a connection's first request. A coordinator of
   * release 0.3.0 can send a marker that was superseded before the connection was set up.
   */
  static long getFirstMinSendTimeMs(long openTimeMs, MetadataView metadata) {
    return metadata.getBrokers().stream()
            .anyMatch(
                broker -> PeerCapabilities.getBrokerVersion(broker) == PeerVersion.RELEASE_0_3)
        ? Long.MIN_VALUE
        : openTimeMs;
  }

  /**
   * Returns whether {@code marker} is in order. After a refusal, a retry on the same connection is
   * admitted.
   *
   * @param electionTimeMs until this time, another leader may have received the retry
   */
  boolean admitMarker(Marker marker, Arrival arrival, long electionTimeMs) {
    LatestMarker latest = latestMarkers.get(marker.producerId());
    if (arrival.minSendTimeMs < electionTimeMs
        || (latest == null
            ? arrival.minSendTimeMs < evictedArrivalMs
            : isOvertaken(marker, arrival, latest))) {
      return false;
    }
    // An operator's abort has the epoch of the partition's last marker, or 0.
    if (latest == null || marker.coordinatorEpoch() >= latest.coordinatorEpoch) {
      LatestMarker evicted =
          latestMarkers.putAndEvict(
              marker.producerId(), new LatestMarker(marker.coordinatorEpoch(), arrival));
      if (evicted != null) {
        evictedArrivalMs = evicted.arrival.timeMs;
      }
    }
    return true;
  }

  private static boolean isOvertaken(Marker marker, Arrival arrival, LatestMarker latest) {
    if (arrival.minSendTimeMs > latest.arrival.timeMs) {
      return false;
    }
    // The shift gives the sign of the difference modulo 2^31, at which correlation ids wrap around.
    return marker.coordinatorEpoch() == latest.coordinatorEpoch
        ? ((arrival.correlationId - latest.arrival.correlationId) << 1) < 0
        : marker.coordinatorEpoch() < latest.coordinatorEpoch;
  }
}
