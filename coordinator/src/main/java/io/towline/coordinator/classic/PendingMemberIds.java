package io.towline.coordinator.classic;

import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.Timers;
import io.towline.protocol.message.group.JoinGroupRequest;
import java.util.HashMap;
import java.util.Map;

/** The member ids that a group has handed out to classic members, until they join or expire. */
public final class PendingMemberIds {
  private static final int MEMBER_ID_REQUIRED_VERSION = 4;

  private final Timers timers;
  private final Runnable expiryListener;
  private final Map<String, Timers.Timer> expiryTimers = new HashMap<>();

  public PendingMemberIds(Timers timers, Runnable expiryListener) {
    this.timers = timers;
    this.expiryListener = expiryListener;
  }

  /** Returns whether a new member first gets its id and then joins with it. */
  public static boolean isRequiredFor(JoinGroupRequest request, GroupClient client) {
    return request.groupInstanceId() == null && client.version() >= MEMBER_ID_REQUIRED_VERSION;
  }

  public int getCount() {
    return expiryTimers.size();
  }

  public boolean contains(String memberId) {
    return expiryTimers.containsKey(memberId);
  }

  public void add(String memberId, int timeoutMs) {
    Timers.Timer timer =
        timers.create(() -> {
          remove(memberId);
          expiryListener.run();
        });
    timer.restart(timeoutMs);
    expiryTimers.put(memberId, timer);
  }

  /** Returns whether {@code memberId} was pending. */
  public boolean remove(String memberId) {
    Timers.Timer timer = expiryTimers.remove(memberId);
    if (timer != null) {
      timer.cancel();
    }
    return timer != null;
  }

  public void cancelTimers() {
    expiryTimers.values().forEach(Timers.Timer::cancel);
  }

  public long estimateBytes() {
    return expiryTimers.keySet().stream()
        .mapToLong(memberId -> GroupMemory.ENTITY_BYTES + GroupMemory.estimateBytes(memberId))
        .sum();
  }
}
