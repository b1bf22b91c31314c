package io.towline.broker.coordinator;

import io.towline.config.resource.BoundedMap;
import java.util.Arrays;
import java.util.List;

/**
 * Which partitions this broker has omitted from each client id's recent listings, because it did
 * not lead them. Clients share ids, so a request never shows that a listing has a partition. Not
 * thread-safe.
 */
final class ListingHistory {
  /** The longest default timeout of a client's listing or request. */
  static final long OVERLAP_MS = 60_000;

  static final int MAX_CLIENT_COUNT = 1_000;

  /**
   * The latest listing with a client id.
   *
   * @param omissionTimesMs by partition index, also of earlier listings
   */
  private record Listing(long timeMs, long[] omissionTimesMs) {
    long getOmissionTimeMs(int index) {
      return index < omissionTimesMs.length ? omissionTimesMs[index] : timeMs;
    }
  }

  /** By the hash of the client id, the oldest first. */
  private final BoundedMap<Integer, Listing> listings = new BoundedMap<>(MAX_CLIENT_COUNT);

  /** Up to this time, a listing that is not in {@code listings} may have omitted entries. */
  private long unknownUntilMs = Long.MIN_VALUE;

  void recordListing(int clientHash, List<Integer> ledIndexes, int partitionCount, long nowMs) {
    if (partitionCount == 0) {
      return;
    }
    Listing previous = listings.get(clientHash);
    var omissionTimesMs = new long[partitionCount];
    Arrays.fill(omissionTimesMs, nowMs);
    for (int index : ledIndexes) {
      omissionTimesMs[index] =
          previous == null ? Long.MIN_VALUE : previous.getOmissionTimeMs(index);
    }
    Listing evicted = listings.putAndEvict(clientHash, new Listing(nowMs, omissionTimesMs));
    if (evicted != null) {
      unknownUntilMs = Math.max(unknownUntilMs, evicted.timeMs);
    }
  }

  /**
   * Returns whether a running listing with the client id may lack partition {@code index} from this
   * broker. A later listing does not show that an earlier one has ended, since they can overlap.
   */
  boolean mayBeOmitted(int clientHash, int index, long nowMs) {
    Listing listing = listings.get(clientHash);
    return unknownUntilMs > nowMs - OVERLAP_MS
        || (listing != null && listing.getOmissionTimeMs(index) > nowMs - OVERLAP_MS);
  }
}
