package io.towline.coordinator.shard;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request that may have been overtaken by its own retry. A client closes its connection
 * when a request times out, so such a request arrives on an older connection than its sender's
 * latest. A client that still uses the older one retries there, and is then admitted. See
 * journal/delayed-requests.md.
 */
public final class RequestOrder {
  private static final int MAX_SENDER_COUNT = 1_000;

  /**
   * Where a request came from.
   *
   * @param sender a small key that is equal for the requests that must stay in order
   */
  public record Origin(Object sender, SenderConnection connection, ApiKey api) {}

  /**
   * A sender's latest request.
   *
   * @param connection null unless the sender is a producer; weak, since it may have closed
   */
  private record LatestRequest(
      long minSendTimeMs, @Nullable WeakReference<SenderConnection> connection) {}

  /** By sender, least recently used first. */
  private final LinkedHashMap<Object, LatestRequest> latestRequests = new LinkedHashMap<>();

  /** Applies to the senders that are not in {@code latestRequests}. */
  private long defaultMinSendTimeMs = Long.MIN_VALUE;

  private boolean hasEvicted;
  private int leaderEpoch = -1;
  private long resignationTimeMs = Long.MAX_VALUE;

  void recordResignation(long nowMs) {
    resignationTimeMs = Math.min(resignationTimeMs, nowMs);
  }

  /**
   * Stops trusting the senders' connections if another coordinator may have served their retries.
   * It closes those of producers: kafkajs reconnects, but would not retry after a refusal.
   */
  void recordElection(int epoch, long nowMs) {
    boolean hasReturned = leaderEpoch >= 0 && epoch > leaderEpoch + 1;
    if (hasReturned) {
      for (LatestRequest latest : latestRequests.values()) {
        SenderConnection connection = latest.connection == null ? null : latest.connection.get();
        if (connection != null) {
          connection.close();
        }
      }
      latestRequests.replaceAll((_, _) -> new LatestRequest(nowMs, null));
      defaultMinSendTimeMs = hasEvicted ? nowMs : Math.min(resignationTimeMs, nowMs);
    }
    leaderEpoch = epoch;
    resignationTimeMs = Long.MAX_VALUE;
  }

  /**
   * Throws {@link ApiException} with an error that clients retry on the same connection, unless the
   * request is in order.
   */
  void admitRequest(Origin origin, long nowMs) {
    if (!recordRequest(origin, new WeakReference<>(origin.connection))) {
      origin.connection.recordRefusal(origin.api, nowMs);
      throw new ApiException(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  /** Returns false if the sender may have used a newer connection. */
  public boolean recordRequest(Origin origin) {
    return recordRequest(origin, null);
  }

  private boolean recordRequest(
      Origin origin, @Nullable WeakReference<SenderConnection> connection) {
    long minSendTimeMs = origin.connection.recordRequest(origin.api);
    LatestRequest latest = latestRequests.get(origin.sender);
    if (minSendTimeMs < (latest == null ? defaultMinSendTimeMs : latest.minSendTimeMs)) {
      return false;
    }
    latestRequests.putLast(origin.sender, new LatestRequest(minSendTimeMs, connection));
    if (latestRequests.size() > MAX_SENDER_COUNT) {
      hasEvicted = true;
      defaultMinSendTimeMs =
          Math.max(
              defaultMinSendTimeMs,
              requireNonNull(latestRequests.pollFirstEntry()).getValue().minSendTimeMs);
    }
    return true;
  }
}
