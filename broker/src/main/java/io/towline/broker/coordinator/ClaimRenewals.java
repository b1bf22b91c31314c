package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.MAX_CLIENT_COUNT;

import java.util.HashMap;
import java.util.Map;

/** When each client id has last renewed one claim. Not thread-safe. */
final class ClaimRenewals {
  private final long retentionMs;

  /** By the hash of the client id. */
  private final Map<Integer, Long> renewalTimesMs = new HashMap<>();

  /** Counts as a renewal by every client id. */
  private long commonTimeMs;

  /**
   * @param retentionMs the age at which a renewal no longer matters to the caller
   */
  ClaimRenewals(long startTimeMs, long retentionMs) {
    commonTimeMs = startTimeMs;
    this.retentionMs = retentionMs;
  }

  /** Beyond {@code MAX_CLIENT_COUNT} ids, it renews the claim for all. */
  void renewClaim(int clientHash, long nowMs) {
    if (renewalTimesMs.size() >= MAX_CLIENT_COUNT) {
      renewalTimesMs.values().removeIf(timeMs -> nowMs - timeMs >= retentionMs);
    }
    if (renewalTimesMs.size() < MAX_CLIENT_COUNT || renewalTimesMs.containsKey(clientHash)) {
      renewalTimesMs.put(clientHash, nowMs);
    } else {
      commonTimeMs = nowMs;
    }
  }

  long getAgeMs(int clientHash, long nowMs) {
    return nowMs - Math.max(commonTimeMs, renewalTimesMs.getOrDefault(clientHash, commonTimeMs));
  }
}
