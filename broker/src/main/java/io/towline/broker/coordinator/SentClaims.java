package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;

import java.util.HashMap;
import java.util.Map;

/**
 * The partitions that this broker has promised to list in place of their coordinator, which stores
 * them in {@link ListingClaims}. Not thread-safe.
 */
final class SentClaims {
  /** It covers a listing that the successor answers last, and a request that it receives late. */
  static final long MAX_AGE_MS = ListingClaims.MAX_AGE_MS + 2 * OVERLAP_MS;

  /** The partition's latest recorded leader is {@code leaderId}, since {@code moveTimeMs}. */
  private record Claim(int successorId, ClaimRenewals renewals, int leaderId, long moveTimeMs) {}

  /** By partition index. */
  private final Map<Integer, Claim> claims = new HashMap<>();

  void addClaim(int index, int successorId, long nowMs) {
    claims.put(
        index, new Claim(successorId, new ClaimRenewals(nowMs, MAX_AGE_MS), successorId, nowMs));
  }

  void recordMove(int index, int leaderId, long nowMs) {
    claims.computeIfPresent(
        index, (_, claim) -> new Claim(claim.successorId(), claim.renewals(), leaderId, nowMs));
  }

  /**
   * Returns whether a listing with the client id may rely on this broker for partition {@code
   * index}, and then renews the claim for that id.
   *
   * @param isLeaderStock whether {@code leaderId} lists the partition itself whatever this broker
   *     has claimed
   */
  boolean renewClaim(int index, int clientHash, int leaderId, boolean isLeaderStock, long nowMs) {
    Claim claim = claims.get(index);
    if (claim == null || claim.renewals().getAgeMs(clientHash, nowMs) >= MAX_AGE_MS) {
      return false;
    }
    if (leaderId == claim.successorId() && !isLeaderStock) {
      claim.renewals().renewClaim(clientHash, nowMs);
      return true;
    }
    // Only a listing that began before the further move can lack the partition.
    return claim.leaderId() != leaderId || claim.moveTimeMs() > nowMs - OVERLAP_MS;
  }
}
