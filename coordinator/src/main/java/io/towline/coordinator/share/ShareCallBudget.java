package io.towline.coordinator.share;

import io.towline.coordinator.shard.ShardHost;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the calls to share coordinators that heartbeats start on one broker. The calls and the
 * state that they create use one memory pool, so unbounded calls would leave none for the state.
 * Confined to the group coordinator's thread.
 */
public final class ShareCallBudget {
  private static final long MAX_BYTES = 4 << 20;

  private record Reservation(ShardHost host, long sizeBytes) {}

  private final Map<ShareCalls, Reservation> reservations = new HashMap<>();

  /** The only reservation may exceed the budget. One ends with the load of its {@code host}. */
  boolean tryReserve(ShareCalls owner, ShardHost host, long sizeBytes) {
    reservations.values().removeIf(reservation -> reservation.host.isClosed());
    long usedBytes = reservations.values().stream().mapToLong(Reservation::sizeBytes).sum();
    if (usedBytes > 0 && usedBytes + sizeBytes > MAX_BYTES) {
      return false;
    }
    reservations.put(owner, new Reservation(host, sizeBytes));
    return true;
  }

  void release(ShareCalls owner) {
    reservations.remove(owner);
  }
}
