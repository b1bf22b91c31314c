package io.towline.coordinator.shard;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.ApiKey;
import java.util.HashMap;
import java.util.Map;

/** Bounds the time at which a client sent its requests on one connection. Thread-safe. */
public final class SenderConnection {
  @GuardedBy("this")
  private final Map<ApiKey, Long> refusalTimesMs = new HashMap<>();

  @GuardedBy("this")
  private long minSendTimeMs;

  private final Runnable closer;

  /** {@code openTimeMs} is on the clock of {@link CoordinatorEnvironment#getNowMs}. */
  public SenderConnection(long openTimeMs, Runnable closer) {
    minSendTimeMs = openTimeMs;
    this.closer = closer;
  }

  void close() {
    closer.run();
  }

  /**
   * Returns a time after which the current request was sent. A producer has one request of an
   * {@code api} in flight, so a second one shows that it has received the refusal of the first.
   */
  synchronized long recordRequest(ApiKey api) {
    minSendTimeMs = Math.max(minSendTimeMs, refusalTimesMs.getOrDefault(api, Long.MIN_VALUE));
    return minSendTimeMs;
  }

  synchronized void recordRefusal(ApiKey api, long nowMs) {
    refusalTimesMs.put(api, nowMs);
  }
}
