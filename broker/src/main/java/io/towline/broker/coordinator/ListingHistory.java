package io.towline.broker.coordinator;

import io.towline.config.resource.BoundedMap;
import io.towline.protocol.extension.ListingDelegation;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Which partitions this broker has omitted from each client id's recent listings, and which it must
 * list in their coordinator's place. Clients share ids, so a request never shows that a listing has
 * a partition. Not thread-safe.
 */
final class ListingHistory {
  /** The longest default timeout of a client's listing or request. */
  static final long OVERLAP_MS = 60_000;

  static final int MAX_CLIENT_COUNT = 1_000;

  private static final long NO_OMISSION = Long.MIN_VALUE;

  /** The listings of one client id since it was last idle for the overlap period. */
  private static final class Listings {
    /** By partition index, the time of the latest omission. */
    final long[] omissionTimesMs;

    /** By partition index, the time at which this broker last accepted its delegation. */
    final Map<Integer, Long> acceptanceTimesMs = new HashMap<>();

    long timeMs;

    Listings(int partitionCount) {
      omissionTimesMs = new long[partitionCount];
      Arrays.fill(omissionTimesMs, NO_OMISSION);
    }
  }

  /** By the hash of the client id, the oldest first. */
  private final BoundedMap<Integer, Listings> listingsByClient = new BoundedMap<>(MAX_CLIENT_COUNT);

  /** By partition index, the latest acceptance for an id that {@code listingsByClient} has lost. */
  private final Map<Integer, Long> evictedAcceptanceTimesMs = new HashMap<>();

  /** Up to this time, an id that {@code listingsByClient} has lost may have lacked entries. */
  private long unknownUntilMs = Long.MIN_VALUE;

  /** The response to this request is sure to have only the partitions {@code listedIndexes}. */
  void recordRequest(
      int clientHash, Collection<Integer> listedIndexes, int partitionCount, long nowMs) {
    if (partitionCount == 0) {
      return;
    }
    Listings listings = renewListings(clientHash, partitionCount, nowMs);
    for (int index = 0; index < partitionCount; index++) {
      if (!listedIndexes.contains(index)) {
        listings.omissionTimesMs[index] = nowMs;
      }
    }
  }

  /**
   * Returns whether a running listing with the client id may lack partition {@code index} from this
   * broker. A later listing does not show that an earlier one has ended, since they can overlap.
   */
  boolean mayBeOmitted(int clientHash, int index, long nowMs) {
    Listings listings = listingsByClient.get(clientHash);
    return isRecent(unknownUntilMs, nowMs)
        || (listings != null
            && isRecent(
                index < listings.omissionTimesMs.length
                    ? listings.omissionTimesMs[index]
                    : listings.timeMs,
                nowMs));
  }

  /** Another broker has accepted {@code delegation}, so this one omits its partition. */
  void recordDelegation(ListingDelegation delegation, int partitionCount, long nowMs) {
    Listings listings = renewListings(delegation.clientHash(), partitionCount, nowMs);
    listings.omissionTimesMs[delegation.partitionIndex()] = nowMs;
  }

  /**
   * Obliges this broker to list the partition to the client id for the overlap period. It refuses
   * if a running listing may lack the partition. The refusal lasts until the id is idle, since an
   * obligation would prolong the duplicates that the id has already received.
   */
  boolean acceptDelegation(ListingDelegation delegation, int partitionCount, long nowMs) {
    int index = delegation.partitionIndex();
    if (index >= partitionCount) {
      return false;
    }
    Listings listings = renewListings(delegation.clientHash(), partitionCount, nowMs);
    boolean isAccepted =
        !isRecent(unknownUntilMs, nowMs) && listings.omissionTimesMs[index] == NO_OMISSION;
    if (isAccepted) {
      listings.acceptanceTimesMs.put(index, nowMs);
    }
    return isAccepted;
  }

  /** Returns whether a running listing with the client id may rely on this broker's acceptance. */
  boolean hasAccepted(int clientHash, int index, long nowMs) {
    Listings listings = listingsByClient.get(clientHash);
    return isRecent(evictedAcceptanceTimesMs, index, nowMs)
        || (listings != null && isRecent(listings.acceptanceTimesMs, index, nowMs));
  }

  private Listings renewListings(int clientHash, int partitionCount, long nowMs) {
    Listings listings = listingsByClient.get(clientHash);
    if (listings == null
        || !isRecent(listings.timeMs, nowMs)
        || listings.omissionTimesMs.length != partitionCount) {
      if (listings != null) {
        recordEviction(listings);
      }
      listings = new Listings(partitionCount);
    }
    listings.timeMs = nowMs;
    Listings evicted = listingsByClient.putAndEvict(clientHash, listings);
    if (evicted != null) {
      recordEviction(evicted);
    }
    return listings;
  }

  private void recordEviction(Listings evicted) {
    unknownUntilMs = Math.max(unknownUntilMs, evicted.timeMs);
    evicted.acceptanceTimesMs.forEach(
        (index, timeMs) -> evictedAcceptanceTimesMs.merge(index, timeMs, Math::max));
  }

  private static boolean isRecent(Map<Integer, Long> timesMs, int index, long nowMs) {
    return isRecent(timesMs.getOrDefault(index, Long.MIN_VALUE), nowMs);
  }

  private static boolean isRecent(long timeMs, long nowMs) {
    return timeMs > nowMs - OVERLAP_MS;
  }
}
