package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/**
 * The partitions of a returned broker that their former coordinators have promised to list. Every
 * client that knows this broker also knows the claimant, so one of them can omit the partition. See
 * journal/decisions/coordinators/listing-claims.md. Not thread-safe.
 */
final class ListingClaims {
  /** No claim lasts longer after its latest renewal. */
  static final long MAX_AGE_MS = 2 * OVERLAP_MS;

  private record Claim(int brokerId, ClaimRenewals renewals) {}

  /** By partition index. */
  private final Map<Integer, Claim> claims = new HashMap<>();

  private final ListingHistory history;

  ListingClaims(ListingHistory history) {
    this.history = history;
  }

  void addClaim(int index, int brokerId, long nowMs) {
    claims.put(index, new Claim(brokerId, new ClaimRenewals(nowMs, MAX_AGE_MS)));
  }

  /** Call it when the claimant gets partition {@code index} for the client id. */
  void renewClaim(int index, int clientHash, long nowMs) {
    requireNonNull(claims.get(index)).renewals().renewClaim(clientHash, nowMs);
  }

  void removeClaim(int index) {
    claims.remove(index);
  }

  void removeClaimsOf(int brokerId) {
    claims.values().removeIf(claim -> claim.brokerId() == brokerId);
  }

  /**
   * Returns the broker that lists partition {@code index} for the client id in place of this one. A
   * claim lasts while a listing with that id may be running, because the claimant would have to
   * repeat the entries for it.
   */
  OptionalInt findClaimant(int index, int clientHash, long nowMs) {
    Claim claim = claims.get(index);
    if (claim == null) {
      return OptionalInt.empty();
    }
    long durationMs = history.hasOmitted(clientHash, index, nowMs) ? MAX_AGE_MS : OVERLAP_MS;
    return claim.renewals().getAgeMs(clientHash, nowMs) < durationMs
        ? OptionalInt.of(claim.brokerId())
        : OptionalInt.empty();
  }
}
