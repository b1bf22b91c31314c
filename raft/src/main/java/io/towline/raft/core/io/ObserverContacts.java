package io.towline.raft.core.io;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * When each observer last sent this node a request of its own. Every observer sends the leader one
 * twice a second, wherever its records come from. One that knows the epoch asks a follower only if
 * the leader does not answer. Thread-safe; all times are monotonic.
 */
public final class ObserverContacts {
  /** Twice an observer's long poll. */
  public static final int ABSENCE_TIMEOUT_MS = 1000;

  private static final int MAX_OBSERVER_COUNT = 100_000;
  private static final int RETENTION_MS = 10_000;

  private record Contact(int epoch, long timeMs) {}

  private final Map<Integer, Contact> contacts = new ConcurrentHashMap<>();
  private final AtomicLong returnCount = new AtomicLong();

  /** Records a request that names {@code epoch}. A negative {@code nodeId} is not tracked. */
  public void recordRequest(int nodeId, int epoch, long nowMs) {
    if (nodeId < 0 || (contacts.size() >= MAX_OBSERVER_COUNT && !contacts.containsKey(nodeId))) {
      return;
    }
    Contact previous = contacts.put(nodeId, new Contact(epoch, nowMs));
    if (previous == null
        || previous.epoch != epoch
        || nowMs - previous.timeMs > ABSENCE_TIMEOUT_MS) {
      returnCount.incrementAndGet();
    }
  }

  /** Removes the contacts that are older than {@link #RETENTION_MS}. */
  public void expireContacts(long nowMs) {
    contacts.values().removeIf(contact -> nowMs - contact.timeMs > RETENTION_MS);
  }

  /** Counts the observers with a request in {@code epoch} since {@code sinceMs}. */
  public int countObservers(int epoch, long sinceMs) {
    return (int)
        contacts.values().stream()
            .filter(contact -> contact.epoch == epoch && contact.timeMs >= sinceMs)
            .count();
  }

  /** Returns how many requests were an observer's first in an epoch, or ended its absence. */
  public long getReturnCount() {
    return returnCount.get();
  }
}
