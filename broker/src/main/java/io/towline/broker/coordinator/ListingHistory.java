package io.towline.broker.coordinator;

import static java.util.Objects.requireNonNull;

import io.towline.network.Connection;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;

/**
 * Which partitions this broker has omitted from each client's recent listings, because it did not
 * lead them. See journal/group-coordinator.md. Not thread-safe.
 */
final class ListingHistory {
  /** The longest default timeout of a client's listing or request. */
  static final long OVERLAP_MS = 60_000;

  /** A client's requests to two brokers within this time count as one listing. */
  static final long MAX_SKEW_MS = 2_000;

  private static final int MAX_CONNECTION_COUNT = 1_000;

  private record Key(int clientHash, int connectionHash) {}

  /**
   * The latest listing on a connection.
   *
   * @param omissionTimesMs by partition index, also of earlier listings
   */
  private record Listing(
      int clientHash,
      WeakReference<Connection> connection,
      long timeMs,
      BitSet ledIndexes,
      long[] omissionTimesMs) {
    boolean isConnected() {
      Connection current = connection.get();
      return current != null && current.isOpen();
    }

    long getOmissionTimeMs(int index) {
      return index < omissionTimesMs.length ? omissionTimesMs[index] : timeMs;
    }
  }

  /** The oldest first. */
  private final LinkedHashMap<Key, Listing> listings = new LinkedHashMap<>();

  private long evictedTimeMs = Long.MIN_VALUE;

  void recordListing(
      int clientHash, Connection connection, BitSet ledIndexes, int partitionCount, long nowMs) {
    var key = new Key(clientHash, System.identityHashCode(connection));
    Listing previous = listings.get(key);
    var omissionTimesMs = new long[partitionCount];
    Arrays.fill(omissionTimesMs, nowMs);
    ledIndexes.stream()
        .forEach(index ->
            omissionTimesMs[index] =
                previous == null ? Long.MIN_VALUE : previous.getOmissionTimeMs(index));
    listings.putLast(
        key,
        new Listing(
            clientHash, new WeakReference<>(connection), nowMs, ledIndexes, omissionTimesMs));
    if (listings.size() > MAX_CONNECTION_COUNT) {
      evictedTimeMs = requireNonNull(listings.pollFirstEntry()).getValue().timeMs;
    }
  }

  /**
   * Returns whether the client's running listing may lack partition {@code index} from this broker.
   *
   * @param servingStartMs an earlier listing has asked another process, or has skipped this broker
   */
  boolean mayBeOmitted(int clientHash, int index, long servingStartMs, long nowMs) {
    long omissionTimeMs = Math.max(servingStartMs, evictedTimeMs);
    boolean isListed = false;
    for (Listing listing : listings.values()) {
      if (listing.clientHash == clientHash && listing.timeMs > nowMs - OVERLAP_MS) {
        // Several clients can have one id, so one connection's listing does not end another's.
        if (!listing.ledIndexes.get(index) && listing.isConnected()) {
          return true;
        }
        omissionTimeMs = Math.max(omissionTimeMs, listing.getOmissionTimeMs(index));
        isListed = listing.ledIndexes.get(index) && listing.timeMs > nowMs - MAX_SKEW_MS;
      }
    }
    return !isListed && omissionTimeMs > nowMs - OVERLAP_MS;
  }
}
