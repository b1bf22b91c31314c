package io.towline.raft.core.runtime;

import io.towline.raft.core.io.DiskResult;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.RaftEffects;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** The disk tasks that have been submitted and not completed, with their continuations. */
public final class DiskQueue {
  private record Pending(DiskTask task, long submitTimeMs, Consumer<ByteBuffer> continuation) {}

  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final RaftEffects effects;
  private final ReplicaClock clock;
  private final Deque<Pending> pending = new ArrayDeque<>();

  private long lastWriteMs;
  private long lastWriteEndMs;

  public DiskQueue(RaftEffects effects, ReplicaClock clock) {
    this.effects = effects;
    this.clock = clock;
  }

  public void submit(DiskTask task) {
    read(task, _ -> {});
  }

  /** Submits {@code task} and runs {@code onDurable} once it and all earlier tasks are durable. */
  public void write(DiskTask task, Runnable onDurable) {
    read(task, _ -> onDurable.run());
  }

  public void read(DiskTask task, Consumer<ByteBuffer> onRead) {
    pending.add(new Pending(task, clock.getNowMs(), onRead));
    effects.submitDiskTask(task);
  }

  public void handleResult(DiskResult result) {
    int readIndex = 0;
    for (int count = 0; count < result.taskCount(); count++) {
      Pending completed = pending.remove();
      boolean isRead =
          completed.task instanceof DiskTask.ReadLog
              || completed.task instanceof DiskTask.ReadSnapshot;
      if (completed.task instanceof DiskTask.Append
          || completed.task instanceof DiskTask.WriteElection) {
        lastWriteMs = clock.getNowMs() - completed.submitTimeMs;
        lastWriteEndMs = clock.getNowMs();
      }
      completed.continuation.accept(isRead ? result.reads().get(readIndex++) : NO_BYTES);
    }
  }

  /** Returns how long the last append or write of the election state took. */
  public long getLastWriteMs() {
    return lastWriteMs;
  }

  public long getLastWriteEndMs() {
    return lastWriteEndMs;
  }

  /** Returns for how long the oldest task has been pending, or 0. */
  public long getStallMs() {
    return pending.isEmpty() ? 0 : clock.getNowMs() - pending.element().submitTimeMs;
  }
}
