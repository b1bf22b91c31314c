package io.towline.raft.core.state;

import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.runtime.DiskQueue;
import io.towline.raft.core.runtime.Outbox;
import io.towline.raft.core.runtime.ReplicaClock;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The latest known generation of each controller. A controller raises its own whenever it recovers
 * or starts, and the voters that it reaches store that. A directory with a lower generation has
 * been superseded by a copy or a replacement, although it still matches its witness. Stock raises
 * none, so the other voters do at a rollback.
 */
public final class Generations {
  private static final int MAX_NODE_COUNT = 256;

  private final int localId;
  private final ReplicaClock clock;
  private final DiskQueue disk;
  private final Outbox outbox;
  private final Map<Integer, Long> latest;
  private Map<Integer, Long> durable;

  /** A local generation that every write includes, but that is not reported until it is durable. */
  private long pendingGeneration;

  Generations(
      int localId, Map<Integer, Long> stored, ReplicaClock clock, DiskQueue disk, Outbox outbox) {
    this.localId = localId;
    this.clock = clock;
    this.disk = disk;
    this.outbox = outbox;
    latest = new TreeMap<>(stored);
    durable = new TreeMap<>(stored);
  }

  /** Returns 0 for a node without a known recovery. */
  public long getGeneration(int nodeId) {
    return latest.getOrDefault(nodeId, 0L);
  }

  public Map<Integer, Long> getAllGenerations() {
    return Collections.unmodifiableMap(latest);
  }

  public long getLocalGeneration() {
    return getGeneration(localId);
  }

  /**
   * Makes the local generation exceed {@code generation}. The wall clock separates the values that
   * two copies of one directory choose.
   */
  public void raiseLocalGeneration(long generation) {
    latest.put(localId, Math.max(generation + 1, clock.getWallClockMs()));
    outbox.persist(new DiskTask.WriteGenerations(copyForWrite()));
  }

  /**
   * Raises the local generation once it is stored, and then runs {@code onDurable}. Unlike {@link
   * #raiseLocalGeneration}, it delays no message.
   */
  public void advanceLocalGeneration(Runnable onDurable) {
    pendingGeneration = Math.max(getLocalGeneration() + 1, clock.getWallClockMs());
    writeGenerations(() -> {
      latest.merge(localId, pendingGeneration, Math::max);
      onDurable.run();
    });
  }

  /** Raises another node's generation, and runs {@code onDurable} once it is stored. */
  public void recordGeneration(int nodeId, long generation, Runnable onDurable) {
    if (nodeId == localId || generation <= durable.getOrDefault(nodeId, 0L)) {
      onDurable.run();
      return;
    }
    latest.merge(nodeId, generation, Math::max);
    writeGenerations(onDurable);
  }

  /** Raises the generations of the other nodes in {@code reported}, with at most one write. */
  void recordGenerations(Map<Integer, Long> reported) {
    var raised = new TreeMap<>(reported);
    raised
        .entrySet()
        .removeIf(entry ->
            entry.getKey() == localId || entry.getValue() <= getGeneration(entry.getKey()));
    if (!raised.isEmpty()) {
      latest.putAll(raised);
      writeGenerations(() -> {});
    }
  }

  private Map<Integer, Long> copyForWrite() {
    var copy = new TreeMap<>(latest);
    if (pendingGeneration > getLocalGeneration()) {
      copy.put(localId, pendingGeneration);
    }
    return copy;
  }

  private void writeGenerations(Runnable onDurable) {
    while (latest.size() > MAX_NODE_COUNT) {
      var others = new TreeMap<>(latest);
      others.remove(localId);
      latest.remove(Collections.min(others.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    Map<Integer, Long> written = copyForWrite();
    disk.write(
        new DiskTask.WriteGenerations(written),
        () -> {
          durable = written;
          onDurable.run();
        });
  }
}
