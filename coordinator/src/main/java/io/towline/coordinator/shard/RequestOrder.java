package io.towline.coordinator.shard;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import java.util.LinkedHashMap;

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

  /** By sender, least recently used first. */
  private final LinkedHashMap<Object, Long> minSendTimesMs = new LinkedHashMap<>();

  /**
   * Applies to the senders that were evicted, or that an earlier load of the partition has served.
   */
  private long defaultMinSendTimeMs;

  RequestOrder(long defaultMinSendTimeMs) {
    this.defaultMinSendTimeMs = defaultMinSendTimeMs;
  }

  /**
   * Throws {@link ApiException} with an error that clients retry on the same connection, unless the
   * request is in order.
   */
  void admitRequest(Origin origin, long nowMs) {
    if (!recordRequest(origin)) {
      origin.connection.recordRefusal(origin.api, nowMs);
      throw new ApiException(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  /** Returns false if the sender may have used a newer connection. */
  public boolean recordRequest(Origin origin) {
    long minSendTimeMs = origin.connection.recordRequest(origin.api);
    if (minSendTimeMs < minSendTimesMs.getOrDefault(origin.sender, defaultMinSendTimeMs)) {
      return false;
    }
    minSendTimesMs.putLast(origin.sender, minSendTimeMs);
    if (minSendTimesMs.size() > MAX_SENDER_COUNT) {
      defaultMinSendTimeMs =
          Math.max(
              defaultMinSendTimeMs, requireNonNull(minSendTimesMs.pollFirstEntry()).getValue());
    }
    return true;
  }
}
