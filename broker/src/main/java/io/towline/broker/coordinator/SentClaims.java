package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;

import java.util.HashMap;
import java.util.Map;

/**
 * The partitions that this broker has promised to list in place of their coordinator, which stores
 * them in {@link ListingClaims}. Not thread-safe.
 */
final class SentClaims {
  /** The partition's latest recorded leader is {@code leaderId}, since {@code moveTimeMs}. */
  private record Claim(long endTimeMs, int leaderId, long moveTimeMs) {}

  /** By partition index. */
  private final Map<Integer, Claim> claims = new HashMap<>();

  void addClaim(int index, int successorId, long nowMs) {
    // The last term covers a claim that the successor receives late.
    long endTimeMs = nowMs + ListingClaims.MAX_DURATION_MS + OVERLAP_MS;
    claims.put(index, new Claim(endTimeMs, successorId, nowMs));
  }

  void recordMove(int index, int leaderId, long nowMs) {
    claims.computeIfPresent(index, (_, claim) -> new Claim(claim.endTimeMs(), leaderId, nowMs));
  }

  /**
   * Returns whether a running listing may rely on this broker for partition {@code index}.
   *
   * @param isLeaderStock whether {@code leaderId} lists the partition itself whatever this broker
   *     has claimed, so that only a listing which began before the move can lack it
   */
  boolean mustList(int index, int leaderId, boolean isLeaderStock, long nowMs) {
    Claim claim = claims.get(index);
    long overlapStartMs = nowMs - OVERLAP_MS;
    return claim != null
        && claim.endTimeMs() > overlapStartMs
        && (!isLeaderStock || claim.leaderId() != leaderId || claim.moveTimeMs() > overlapStartMs);
  }
}
