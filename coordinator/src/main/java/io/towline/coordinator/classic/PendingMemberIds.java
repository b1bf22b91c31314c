package io.towline.coordinator.classic;

import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.Timers;
import java.util.HashMap;
import java.util.Map;

/** The member ids that a classic group has handed out, until they join or expire. */
final class PendingMemberIds {
  private final Timers timers;
  private final Runnable expiryListener;
  private final Map<String, Timers.Timer> expiryTimers = new HashMap<>();

  PendingMemberIds(Timers timers, Runnable expiryListener) {
    this.timers = timers;
    this.expiryListener = expiryListener;
  }

  int getCount() {
    return expiryTimers.size();
  }

  boolean contains(String memberId) {
    return expiryTimers.containsKey(memberId);
  }

  void add(String memberId, int timeoutMs) {
    Timers.Timer timer =
        timers.create(() -> {
          remove(memberId);
          expiryListener.run();
        });
    timer.restart(timeoutMs);
    expiryTimers.put(memberId, timer);
  }

  /** Returns whether {@code memberId} was pending. */
  boolean remove(String memberId) {
    Timers.Timer timer = expiryTimers.remove(memberId);
    if (timer != null) {
      timer.cancel();
    }
    return timer != null;
  }

  void cancelTimers() {
    expiryTimers.values().forEach(Timers.Timer::cancel);
  }

  long estimateBytes() {
    return expiryTimers.keySet().stream()
        .mapToLong(memberId -> GroupMemory.ENTITY_BYTES + GroupMemory.estimateBytes(memberId))
        .sum();
  }
}
