package io.towline.broker.coordinator;

import io.towline.config.resource.BoundedMap;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Which partitions this broker has omitted from each client's recent listings, because it did not
 * lead them or another broker had claimed them. See
 * journal/decisions/coordinators/group-coordinator.md. Not thread-safe.
 */
final class ListingHistory {
  /** The longest default timeout of a client's listing or request. */
  static final long OVERLAP_MS = 60_000;

  /** A client's requests to two brokers within this time count as one listing. */
  static final long MAX_SKEW_MS = 2_000;

  static final int MAX_CLIENT_COUNT = 1_000;

  /**
   * The latest listing with a client id.
   *
   * @param omissionTimesMs by partition index, also of earlier listings
   * @param otherConnectionTimeMs the latest listing on another connection than {@code connectionId}
   */
  private record Listing(
      long timeMs, long[] omissionTimesMs, int connectionId, long otherConnectionTimeMs) {
    long getOmissionTimeMs(int index) {
      return index < omissionTimesMs.length ? omissionTimesMs[index] : timeMs;
    }
  }

  /** By the hash of the client id, the oldest first. */
  private final BoundedMap<Integer, Listing> listings = new BoundedMap<>(MAX_CLIENT_COUNT);

  private long servingStartMs = Long.MAX_VALUE;

  /** Up to this time, a listing that is not in {@code listings} may have omitted entries. */
  private long unknownUntilMs = Long.MIN_VALUE;

  void recordServingStart(long nowMs) {
    servingStartMs = nowMs;
  }

  boolean hasRecentlyStarted(long nowMs) {
    return servingStartMs > nowMs - OVERLAP_MS;
  }

  void recordListing(
      int clientHash, int connectionId, BitSet ledIndexes, int partitionCount, long nowMs) {
    if (partitionCount == 0) {
      return;
    }
    Listing previous = listings.get(clientHash);
    var omissionTimesMs = new long[partitionCount];
    Arrays.fill(omissionTimesMs, nowMs);
    ledIndexes.stream()
        .forEach(index ->
            omissionTimesMs[index] =
                previous == null ? Long.MIN_VALUE : previous.getOmissionTimeMs(index));
    long otherConnectionTimeMs = Long.MIN_VALUE;
    if (previous != null) {
      otherConnectionTimeMs =
          previous.connectionId == connectionId ? previous.otherConnectionTimeMs : previous.timeMs;
    }
    Listing evicted =
        listings.putAndEvict(
            clientHash, new Listing(nowMs, omissionTimesMs, connectionId, otherConnectionTimeMs));
    if (evicted != null) {
      unknownUntilMs = Math.max(unknownUntilMs, evicted.timeMs);
    }
  }

  /**
   * Returns whether several clients may be listing with the client id. A successor's recent listing
   * then does not show that each of them knows that successor.
   */
  boolean isClientIdShared(int clientHash, long nowMs) {
    Listing listing = listings.get(clientHash);
    return listing != null && listing.otherConnectionTimeMs > nowMs - 2 * MAX_SKEW_MS;
  }

  /** Returns whether only one connection has listed with the client id in the overlap period. */
  boolean hasSingleConnection(int clientHash, long nowMs) {
    Listing listing = listings.get(clientHash);
    return listing != null
        && Math.max(listing.otherConnectionTimeMs, unknownUntilMs) <= nowMs - OVERLAP_MS;
  }

  /** Returns whether a response within the overlap period lacked partition {@code index}. */
  boolean hasOmitted(int clientHash, int index, long nowMs) {
    Listing listing = listings.get(clientHash);
    return listing != null && listing.getOmissionTimeMs(index) > nowMs - OVERLAP_MS;
  }

  /**
   * Returns whether a running listing with the client id may lack partition {@code index} from this
   * broker. A later listing does not show that an earlier one has ended, since they can overlap.
   *
   * @param hasReturned whether the asking broker has seen this one unfenced within the overlap
   *     period
   * @param hasCurrentBrokers whether the client has shown signs of a broker list from after that
   */
  boolean mayBeOmitted(
      int clientHash, int index, boolean hasReturned, boolean hasCurrentBrokers, long nowMs) {
    if (unknownUntilMs > nowMs - OVERLAP_MS || hasOmitted(clientHash, index, nowMs)) {
      return true;
    }
    Listing listing = listings.get(clientHash);
    // The client's cached metadata may lack this broker, or it may have asked the previous process.
    boolean hasAsked = hasCurrentBrokers && listing != null && listing.timeMs > nowMs - MAX_SKEW_MS;
    return (hasReturned || hasRecentlyStarted(nowMs)) && !hasAsked;
  }
}
