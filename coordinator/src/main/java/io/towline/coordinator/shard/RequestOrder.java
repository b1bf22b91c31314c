package io.towline.coordinator.shard;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.record.OffsetKey;
import io.towline.protocol.ApiKey;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Detects a request that may have been overtaken by its own retry, during one uninterrupted
 * leadership of a partition. A client closes its connection when a request times out, so such a
 * request arrives on an older connection than its sender's latest, or than this leadership. See
 * journal/delayed-requests.md.
 */
public final class RequestOrder {
  private static final int MAX_SENDER_COUNT = 1_000;

  /** What to do with a request. */
  public enum Verdict {
    ADMIT,
    /** Admit it if its connection stays open for a while. */
    HOLD,
    REFUSE
  }

  /**
   * Where a request came from.
   *
   * @param sender a small key that is equal for the requests that must stay in order
   * @param isRetried whether the client repeats the request after a refusal
   * @param mayPrecedeAccept whether the request may have been sent before this broker accepted its
   *     connection
   */
  public record Origin(
      Object sender,
      SenderConnection connection,
      ApiKey api,
      int correlationId,
      boolean isRetried,
      boolean mayPrecedeAccept) {}

  private record LatestCommit(Object sender, long minSendTimeMs, int firstCorrelationId) {}

  /** The bound on each producer's latest request, least recently used first. */
  private final LinkedHashMap<Object, Long> minSendTimesMs = new LinkedHashMap<>();

  /**
   * By stored offset, since consumers without a member id share a sender but not their partitions.
   */
  private final Map<OffsetKey, LatestCommit> latestCommits = new HashMap<>();

  /** Until this time, another coordinator may have served a retry. */
  private final long electionTimeMs;

  private long evictedSendTimeMs = Long.MIN_VALUE;

  RequestOrder(int leaderEpoch, long nowMs) {
    electionTimeMs = leaderEpoch == 0 ? Long.MIN_VALUE : nowMs;
  }

  /** Checks a producer's request, and records it if it is admitted. */
  Verdict admitRequest(Origin origin) {
    long minSendTimeMs = origin.connection.recordRequest(origin.api);
    Long latestMs = minSendTimesMs.get(origin.sender);
    if (latestMs != null && minSendTimeMs < latestMs) {
      return Verdict.REFUSE;
    }
    boolean mayHaveRetried =
        latestMs != null || Math.max(electionTimeMs, evictedSendTimeMs) > Long.MIN_VALUE;
    if (minSendTimeMs < electionTimeMs
        || (latestMs == null && minSendTimeMs < evictedSendTimeMs)
        || (mayHaveRetried && origin.mayPrecedeAccept && !origin.connection.isConfirmed())) {
      return judgeUnknownOrder(origin);
    }
    minSendTimesMs.putLast(origin.sender, minSendTimeMs);
    if (minSendTimesMs.size() > MAX_SENDER_COUNT) {
      evictedSendTimeMs =
          Math.max(evictedSendTimeMs, requireNonNull(minSendTimesMs.pollFirstEntry()).getValue());
    }
    return Verdict.ADMIT;
  }

  /** Checks an OffsetCommit that changes the stored offsets of {@code changedKeys}. */
  public Verdict checkCommit(
      Origin origin, Collection<OffsetKey> changedKeys, boolean lowersOffset) {
    if (changedKeys.isEmpty()) {
      return Verdict.ADMIT;
    }
    long minSendTimeMs = origin.connection.recordRequest(origin.api);
    boolean isOrderUnknown = minSendTimeMs < electionTimeMs;
    for (OffsetKey key : changedKeys) {
      LatestCommit latest = latestCommits.get(key);
      if (latest != null
          && latest.sender.equals(origin.sender)
          && minSendTimeMs < latest.minSendTimeMs) {
        if (origin.connection.getFirstCorrelationId() == SenderConnection.NO_CORRELATION_ID
            || origin.correlationId < latest.firstCorrelationId) {
          return Verdict.REFUSE;
        }
        // The newer connection does not continue this one's correlation ids, so it is another
        // client's.
        isOrderUnknown = true;
      }
    }
    if (isOrderUnknown) {
      return judgeUnknownOrder(origin);
    }
    // After a refusal, the client's next connection would be as uncertain as this one.
    return lowersOffset && origin.mayPrecedeAccept && !origin.connection.isConfirmed()
        ? Verdict.HOLD
        : Verdict.ADMIT;
  }

  /** Records the OffsetCommit that has stored the offsets of {@code keys}. */
  public void recordCommit(Origin origin, Collection<OffsetKey> keys) {
    var commit =
        new LatestCommit(
            origin.sender,
            origin.connection.recordRequest(origin.api),
            origin.connection.getFirstCorrelationId());
    // An older connection may repeat the stored value, which does not make it the latest.
    keys.forEach(key ->
        latestCommits.merge(
            key,
            commit,
            (previous, _) ->
                previous.sender.equals(commit.sender)
                        && previous.minSendTimeMs > commit.minSendTimeMs
                    ? previous
                    : commit));
  }

  /**
   * Returns a view of the keys with a recorded commit, from which the shard removes deleted
   * offsets.
   */
  public Set<OffsetKey> getCommittedKeys() {
    return latestCommits.keySet();
  }

  private static Verdict judgeUnknownOrder(Origin origin) {
    return origin.isRetried ? Verdict.REFUSE : Verdict.HOLD;
  }
}
