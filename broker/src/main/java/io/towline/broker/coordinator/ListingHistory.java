package io.towline.broker.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Which partitions this broker has omitted from each client's recent listings, because it did not
 * lead them. See journal/decisions/coordinators/group-coordinator.md. Not thread-safe.
 */
final class ListingHistory {
  /** The longest default timeout of a client's listing or request. */
  static final long OVERLAP_MS = 60_000;

  /** A client's requests to two brokers within this time count as one listing. */
  static final long MAX_SKEW_MS = 2_000;

  private static final int MAX_CLIENT_COUNT = 1_000;

  /**
   * The latest listing with a client id.
   *
   * @param omissionTimesMs by partition index, also of earlier listings
   * @param pairedBrokerIds the former coordinators that have matched a request with this listing
   * @param otherConnectionTimeMs the latest listing on another connection than {@code connectionId}
   * @param unpairedCount the listings since the id was last idle for the overlap period that are
   *     running, failed or got entries of a successor
   */
  private record Listing(
      long timeMs,
      long[] omissionTimesMs,
      Set<Integer> pairedBrokerIds,
      int connectionId,
      long otherConnectionTimeMs,
      AtomicInteger unpairedCount) {
    long getOmissionTimeMs(int index) {
      return index < omissionTimesMs.length ? omissionTimesMs[index] : timeMs;
    }
  }

  /**
   * What a former coordinator knows of the client's request that it serves.
   *
   * @param previousAgeMs the time since its previous listing with the client id
   * @param hasReturned whether it has seen this broker unfenced within the overlap period
   * @param mayKnowBroker whether a paired listing shows that the client knows this broker
   * @param hasMoveEnded whether it resigned over {@link #MAX_SKEW_MS} before the request
   */
  record Query(
      int brokerId,
      int clientHash,
      long previousAgeMs,
      boolean hasReturned,
      boolean mayKnowBroker,
      boolean hasMoveEnded) {}

  /** By the hash of the client id, the oldest first. */
  private final LinkedHashMap<Integer, Listing> listings = new LinkedHashMap<>();

  private long servingStartMs = Long.MAX_VALUE;

  /** Up to this time, a listing that is not in {@code listings} may have omitted entries. */
  private long unknownUntilMs = Long.MIN_VALUE;

  void recordServingStart(long nowMs) {
    servingStartMs = nowMs;
  }

  long getServingStartMs() {
    return servingStartMs;
  }

  boolean hasRecentlyStarted(long nowMs) {
    return servingStartMs > nowMs - OVERLAP_MS;
  }

  /** Returns a callback to run if the listing ends without entries of a successor. */
  Runnable recordListing(
      int clientHash, int connectionId, BitSet ledIndexes, int partitionCount, long nowMs) {
    if (partitionCount == 0) {
      return () -> {};
    }
    Listing previous = listings.get(clientHash);
    var omissionTimesMs = new long[partitionCount];
    Arrays.fill(omissionTimesMs, nowMs);
    ledIndexes.stream()
        .forEach(index ->
            omissionTimesMs[index] =
                previous == null ? Long.MIN_VALUE : previous.getOmissionTimeMs(index));
    long otherConnectionTimeMs = Long.MIN_VALUE;
    var unpairedCount = new AtomicInteger();
    if (previous != null && previous.timeMs > nowMs - OVERLAP_MS) {
      otherConnectionTimeMs =
          previous.connectionId == connectionId ? previous.otherConnectionTimeMs : previous.timeMs;
      unpairedCount = previous.unpairedCount;
    }
    unpairedCount.incrementAndGet();
    listings.putLast(
        clientHash,
        new Listing(
            nowMs,
            omissionTimesMs,
            new HashSet<>(),
            connectionId,
            otherConnectionTimeMs,
            unpairedCount));
    if (listings.size() > MAX_CLIENT_COUNT) {
      unknownUntilMs =
          Math.max(unknownUntilMs, requireNonNull(listings.pollFirstEntry()).getValue().timeMs);
    }
    return unpairedCount::decrementAndGet;
  }

  /** Returns whether a successor's unpaired listing may be that of another client with the id. */
  boolean isPairingAmbiguous(int clientHash, long nowMs) {
    Listing listing = listings.get(clientHash);
    return listing != null
        && listing.otherConnectionTimeMs > nowMs - OVERLAP_MS
        && listing.unpairedCount.get() > 1;
  }

  /** Returns {@code Long.MIN_VALUE} if no listing with the client id is known. */
  long getListingTimeMs(int clientHash) {
    Listing listing = listings.get(clientHash);
    return listing == null ? Long.MIN_VALUE : listing.timeMs;
  }

  /**
   * Returns those of {@code indexes} that the client's listing may lack from this broker.
   *
   * <p>A listing asks each broker once. So this broker's latest response with all of {@code
   * indexes} is paired with one request to each former coordinator, unless the client has skipped
   * this broker since.
   */
  List<Integer> selectOmitted(Query query, List<Integer> indexes, long nowMs) {
    Listing listing = listings.get(query.clientHash);
    boolean isPaired =
        listing != null
            && listing.timeMs >= nowMs - query.previousAgeMs - MAX_SKEW_MS
            && indexes.stream().allMatch(index -> listing.getOmissionTimeMs(index) < listing.timeMs)
            && listing.pairedBrokerIds.add(query.brokerId);
    // The client's cached metadata may lack this broker, or it may have asked the previous process.
    if ((query.hasReturned || hasRecentlyStarted(nowMs)) && !(isPaired && query.mayKnowBroker)) {
      return indexes;
    }
    // An earlier request may have waited at the former coordinator while later listings began.
    if (isPaired && query.hasMoveEnded) {
      return List.of();
    }
    return indexes.stream()
        .filter(index ->
            Math.max(
                    unknownUntilMs,
                    listing == null ? Long.MIN_VALUE : listing.getOmissionTimeMs(index))
                > nowMs - OVERLAP_MS)
        .toList();
  }
}
