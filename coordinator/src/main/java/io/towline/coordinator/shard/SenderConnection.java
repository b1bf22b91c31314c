package io.towline.coordinator.shard;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Bounds the time at which a client sent its requests on one connection. Thread-safe. */
public final class SenderConnection {
  public static final int NO_CORRELATION_ID = -1;

  private final int firstCorrelationId;
  private final BooleanSupplier isOpen;
  private final Runnable closer;

  @GuardedBy("this")
  private final Map<ApiKey, Long> refusalTimesMs = new HashMap<>();

  @GuardedBy("this")
  private long minSendTimeMs;

  @GuardedBy("this")
  private boolean isConfirmed;

  private volatile boolean hasPipelined;

  /**
   * Describes an accepted connection.
   *
   * @param openTimeMs on the clock of {@link CoordinatorEnvironment#getNowMs}
   * @param firstCorrelationId {@link #NO_CORRELATION_ID}, unless the client's connections to one
   *     broker share a sequence of correlation ids
   */
  public SenderConnection(
      long openTimeMs, int firstCorrelationId, BooleanSupplier isOpen, Runnable closer) {
    minSendTimeMs = openTimeMs;
    this.firstCorrelationId = firstCorrelationId;
    this.isOpen = isOpen;
    this.closer = closer;
  }

  /** Records that requests have stayed unread behind an unanswered commit. */
  public void recordPipelining() {
    hasPipelined = true;
  }

  boolean hasPipelined() {
    return hasPipelined;
  }

  int getFirstCorrelationId() {
    return firstCorrelationId;
  }

  boolean isOpen() {
    return isOpen.getAsBoolean();
  }

  /**
   * Returns a time after which the current request was sent. A producer has one request of an
   * {@code api} in flight, so a second one shows that it has received the refusal of the first.
   */
  synchronized long recordRequest(ApiKey api) {
    Long refusalTimeMs = refusalTimesMs.remove(api);
    if (refusalTimeMs != null) {
      confirmClient(refusalTimeMs);
    }
    return minSendTimeMs;
  }

  /** Records that the client had not abandoned the connection at {@code timeMs}. */
  synchronized void confirmClient(long timeMs) {
    minSendTimeMs = Math.max(minSendTimeMs, timeMs);
    isConfirmed = true;
  }

  /** Returns whether the latest request of {@code api} was refused for its order. */
  public synchronized boolean hasRefused(ApiKey api) {
    return refusalTimesMs.containsKey(api);
  }

  synchronized boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns the error after which a live client repeats its request and is admitted. */
  ErrorCode refuseRequest(ApiKey api, long nowMs) {
    if (api == ApiKey.OFFSET_COMMIT
        || api == ApiKey.CONSUMER_GROUP_HEARTBEAT
        || api == ApiKey.SHARE_GROUP_HEARTBEAT
        || api == ApiKey.STREAMS_GROUP_HEARTBEAT) {
      // A consumer pipelines commits and heartbeats, so only a new connection shows that it has
      // seen a refusal.
      closer.run();
      return ErrorCode.NOT_COORDINATOR;
    }
    synchronized (this) {
      refusalTimesMs.put(api, nowMs);
    }
    return ErrorCode.COORDINATOR_LOAD_IN_PROGRESS;
  }
}
