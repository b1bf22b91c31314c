package io.towline.coordinator.shard;

import io.towline.config.resource.BoundedMap;
import io.towline.coordinator.record.OffsetKey;
import io.towline.protocol.ApiKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects a request that may have been overtaken by its own retry, during one uninterrupted
 * leadership of a partition. A client closes its connection when a request times out, so such a
 * request arrives on an older connection than its sender's latest, or than this leadership. See
 * journal/decisions/coordinators/delayed-requests.md.
 */
public final class RequestOrder {
  private static final int MAX_SENDER_COUNT = 1_000;

  /** A connection whose correlation ids start further above a request's is another client's. */
  private static final int MAX_CORRELATION_ID_GAP = 16;

  /** What to do with a request, the strictest last. */
  public enum Decision {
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
      boolean mayPrecedeAccept) {
    /** Returns a time after which the request was sent. */
    public long getMinSendTimeMs() {
      return connection.recordRequest(api);
    }
  }

  /** {@code rewindSendTimeMs} is the bound on the latest commit that lowered the offset. */
  private record LatestCommit(
      Object sender, long minSendTimeMs, int firstCorrelationId, long rewindSendTimeMs) {}

  /** The bound on each producer's latest request, least recently used first. */
  private final BoundedMap<Object, Long> minSendTimesMs = new BoundedMap<>(MAX_SENDER_COUNT);

  /**
   * By stored offset, since consumers without a member id share a sender but not their partitions.
   */
  private final Map<OffsetKey, LatestCommit> latestCommits = new HashMap<>();

  /** Until this time, another coordinator may have served a retry. */
  private final long electionTimeMs;

  private long evictedSendTimeMs = Long.MIN_VALUE;
  private long loadStartMs;

  RequestOrder(int leaderEpoch, long nowMs) {
    electionTimeMs = leaderEpoch == 0 ? Long.MIN_VALUE : nowMs;
  }

  void recordLoadStart(long nowMs) {
    loadStartMs = nowMs;
  }

  /** Returns a time after which only the current load has served the partition. */
  public long getLoadStartMs() {
    return loadStartMs;
  }

  /** Checks a producer's request, and records it if it is admitted. */
  public Decision admitRequest(Origin origin) {
    long minSendTimeMs = origin.getMinSendTimeMs();
    Long latestMs = minSendTimesMs.get(origin.sender);
    if (latestMs != null && minSendTimeMs < latestMs) {
      return Decision.REFUSE;
    }
    boolean mayHaveRetried =
        latestMs != null || Math.max(electionTimeMs, evictedSendTimeMs) > Long.MIN_VALUE;
    if (precedesElection(origin)
        || (latestMs == null && minSendTimeMs < evictedSendTimeMs)
        || (mayHaveRetried && origin.mayPrecedeAccept && !origin.connection.isConfirmed())) {
      return origin.isRetried ? Decision.REFUSE : Decision.HOLD;
    }
    Long evictedMs = minSendTimesMs.putAndEvict(origin.sender, minSendTimeMs);
    if (evictedMs != null) {
      evictedSendTimeMs = Math.max(evictedSendTimeMs, evictedMs);
    }
    return Decision.ADMIT;
  }

  /** Returns whether another coordinator may have served a retry of the request. */
  public boolean precedesElection(Origin origin) {
    return origin.getMinSendTimeMs() < electionTimeMs;
  }

  /** Checks an OffsetCommit, given how each of its offsets compares with the stored one. */
  public Decision checkCommit(
      Origin origin, boolean hasMemberId, Map<OffsetKey, Integer> comparisons) {
    long minSendTimeMs = origin.getMinSendTimeMs();
    return comparisons.entrySet().stream()
        .filter(entry -> entry.getValue() != 0)
        .map(entry ->
            checkChange(
                origin,
                hasMemberId,
                minSendTimeMs,
                latestCommits.get(entry.getKey()),
                entry.getValue() < 0))
        .max(Comparator.naturalOrder())
        .orElse(Decision.ADMIT);
  }

  private Decision checkChange(
      Origin origin,
      boolean hasMemberId,
      long minSendTimeMs,
      @Nullable LatestCommit latest,
      boolean lowersOffset) {
    SenderConnection connection = origin.connection;
    // Unread requests can hide the FIN for which a hold waits.
    Decision hold = (lowersOffset && connection.hasPipelined()) ? Decision.REFUSE : Decision.HOLD;
    if (latest != null
        && latest.sender.equals(origin.sender)
        && minSendTimeMs < latest.minSendTimeMs) {
      if (lowersOffset || minSendTimeMs < latest.rewindSendTimeMs) {
        // A client that has committed on a newer connection no longer waits on this one.
        return (origin.isRetried || hasMemberId || continuesCorrelationIds(origin, latest))
            ? Decision.REFUSE
            : hold;
      }
      if (!connection.isConfirmed()) {
        // It may belong to a connection pool.
        return Decision.HOLD;
      }
    }
    if (precedesElection(origin)) {
      return (lowersOffset && origin.isRetried) ? Decision.REFUSE : hold;
    }
    // A higher offset can undo a rewind, which another coordinator may have served.
    boolean mayUndoCommit =
        lowersOffset
            || electionTimeMs > Long.MIN_VALUE
            || (latest != null && latest.rewindSendTimeMs > Long.MIN_VALUE);
    // After a refusal, the client's next connection would be as uncertain as this one.
    return (mayUndoCommit && origin.mayPrecedeAccept && !connection.isConfirmed())
        ? Decision.HOLD
        : Decision.ADMIT;
  }

  /** Returns whether correlation ids show that {@code latest} came from the same client. */
  private static boolean continuesCorrelationIds(Origin origin, LatestCommit latest) {
    long gap = (long) latest.firstCorrelationId - origin.correlationId;
    return origin.connection.getFirstCorrelationId() != SenderConnection.NO_CORRELATION_ID
        && gap > 0
        && gap <= MAX_CORRELATION_ID_GAP;
  }

  /** Records the OffsetCommit that has stored the offset of {@code key}. */
  public void recordCommit(Origin origin, OffsetKey key, boolean hasLoweredOffset, long nowMs) {
    long minSendTimeMs = origin.getMinSendTimeMs();
    int firstCorrelationId = origin.connection.getFirstCorrelationId();
    LatestCommit previous = latestCommits.get(key);
    if (previous != null
        && previous.sender.equals(origin.sender)
        && previous.minSendTimeMs > minSendTimeMs) {
      // The sender uses several connections, so this commit may have overtaken one on any of them.
      minSendTimeMs = nowMs;
      firstCorrelationId = Math.max(firstCorrelationId, previous.firstCorrelationId);
    }
    long rewindSendTimeMs = previous == null ? Long.MIN_VALUE : previous.rewindSendTimeMs;
    latestCommits.put(
        key,
        new LatestCommit(
            origin.sender,
            minSendTimeMs,
            firstCorrelationId,
            hasLoweredOffset ? minSendTimeMs : rewindSendTimeMs));
  }

  /**
   * Returns a view of the keys with a recorded commit, from which the shard removes deleted
   * offsets.
   */
  public Set<OffsetKey> getCommittedKeys() {
    return latestCommits.keySet();
  }
}
