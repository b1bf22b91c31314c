package io.towline.raft.core.io;

import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.ReplicaProgress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The progress of observers. Thread-safe: fan-out threads write it and the core reads it. */
public final class ObserverRegistry {
  private static final long IDLE_TIMEOUT_MS = 300_000;
  private static final int MAX_OBSERVER_COUNT = 100_000;

  private record Entry(int epoch, ReplicaProgress progress) {}

  private final Map<ReplicaKey, Entry> entries = new ConcurrentHashMap<>();
  private final Map<Integer, ReplicaKey> latestKeys = new ConcurrentHashMap<>();
  private final ObserverContacts contacts = new ObserverContacts();

  public ObserverContacts getContacts() {
    return contacts;
  }

  /** Records a valid Fetch. A negative node id is not tracked. */
  public void recordFetch(
      int epoch, ReplicaKey key, long fetchOffset, long targetOffset, long wallClockMs) {
    Entry entry = entries.get(key);
    if (key.nodeId() < 0 || (entry == null && entries.size() >= MAX_OBSERVER_COUNT)) {
      return;
    }
    ReplicaProgress previous =
        entry != null && entry.epoch == epoch ? entry.progress : ReplicaProgress.createUnknown(key);
    entries.put(key, new Entry(epoch, previous.withFetch(fetchOffset, targetOffset, wallClockMs)));
    latestKeys.put(key.nodeId(), key);
  }

  /** Advances an observer that has fetched in {@code epoch}, and may now use another source. */
  public void recordProgress(
      int epoch, int nodeId, long endOffset, long targetOffset, long wallClockMs) {
    ReplicaKey key = latestKeys.get(nodeId);
    ReplicaProgress previous = key == null ? null : find(epoch, key);
    if (previous != null) {
      recordFetch(
          epoch,
          previous.key(),
          Math.max(endOffset, previous.endOffset()),
          targetOffset,
          wallClockMs);
    }
  }

  public @Nullable ReplicaProgress find(int epoch, ReplicaKey key) {
    Entry entry = entries.get(key);
    return entry != null && entry.epoch == epoch ? entry.progress : null;
  }

  /** Returns the observers of {@code epoch} in no particular order, and removes idle ones. */
  public List<ReplicaProgress> listObservers(int epoch, long wallClockMs) {
    entries
        .values()
        .removeIf(entry ->
            entry.epoch < epoch || wallClockMs - entry.progress.lastFetchMs() >= IDLE_TIMEOUT_MS);
    latestKeys.values().retainAll(entries.keySet());
    return entries.values().stream().map(Entry::progress).toList();
  }
}
