package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.MAX_CLIENT_COUNT;
import static io.towline.broker.coordinator.ListingHistory.MAX_SKEW_MS;
import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;

import io.towline.config.resource.BoundedMap;

/**
 * Admits one request of each listing: the client's own, or else that of the first broker that
 * forwards it. See journal/decisions/coordinators/listing-forwarding.md. Not thread-safe.
 */
final class ListingSources {
  /** Within the period for which a forwarding broker has seen no other client with the id. */
  static final long MAX_FORWARD_DELAY_MS = OVERLAP_MS / 2;

  private static final int CLIENT = -1;

  private record Source(int brokerId, long timeMs) {}

  /** The latest admitted request by the hash of the client id. */
  private final BoundedMap<Integer, Source> sources = new BoundedMap<>(MAX_CLIENT_COUNT);

  void recordDirectRequest(int clientHash, long nowMs) {
    sources.putAndEvict(clientHash, new Source(CLIENT, nowMs));
  }

  /**
   * Returns whether the client id has recently asked this broker itself, after {@code
   * unfencingTimeMs}. A client asks every broker that it knows, so if a forwarding broker has seen
   * a single connection with that id, its client knows this broker.
   */
  boolean hasRecentDirectRequest(int clientHash, long unfencingTimeMs, long nowMs) {
    Source latest = sources.get(clientHash);
    return latest != null
        && latest.brokerId() == CLIENT
        && latest.timeMs() > Math.max(unfencingTimeMs, nowMs - MAX_FORWARD_DELAY_MS);
  }

  /** Returns false if the client may get this broker's share by another route. */
  boolean admitForwardedRequest(int clientHash, int senderId, long nowMs) {
    Source latest = sources.get(clientHash);
    if (latest != null && latest.brokerId() != senderId && latest.timeMs() > nowMs - MAX_SKEW_MS) {
      return false;
    }
    sources.putAndEvict(clientHash, new Source(senderId, nowMs));
    return true;
  }
}
