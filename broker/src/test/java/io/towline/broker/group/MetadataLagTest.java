package io.towline.broker.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.metadata.MetadataImage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class MetadataLagTest implements CoordinatorEnvironment {
  private record Task(long timeMs, Runnable action) {}

  private final List<Task> tasks = new ArrayList<>();
  private long nowMs;
  private long imageOffset = 5;
  private long quorumOffset = 8;
  private final MetadataLag lag = new MetadataLag(this, callback -> callback.accept(quorumOffset));

  @Test
  void refusesAFetchAndLaterCommitsUntilTheImageHasCaughtUp() {
    assertThat(runTasks(lag.waitUntilCurrent())).isCompletedExceptionally();
    lag.recordImage();
    assertThat(runTasks(lag.waitIfLagging())).isCompletedExceptionally();

    imageOffset = quorumOffset;

    assertThat(runTasks(lag.waitUntilCurrent())).isCompleted();
  }

  @Test
  void asksTheQuorumForACommitOnlyAfterASilence() {
    assertThat(lag.waitIfLagging()).isCompleted();

    nowMs += 1_001;

    assertThat(runTasks(lag.waitIfLagging())).isCompletedExceptionally();
  }

  @Test
  void servesWithoutAQuorum() {
    quorumOffset = -1;

    assertThat(runTasks(lag.waitUntilCurrent())).isCompleted();
  }

  @Test
  void asksTheQuorumAgainOnceItHasSentMetadata() {
    quorumOffset = -1;
    assertThat(runTasks(lag.waitUntilCurrent())).isCompleted();

    lag.recordImage();
    quorumOffset = imageOffset + 1;

    assertThat(runTasks(lag.waitUntilCurrent())).isCompletedExceptionally();
  }

  private CompletableFuture<Boolean> runTasks(CompletableFuture<Boolean> result) {
    while (!tasks.isEmpty()) {
      Task task = Collections.min(tasks, Comparator.comparingLong(Task::timeMs));
      tasks.remove(task);
      nowMs = task.timeMs;
      task.action.run();
    }
    return result;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    tasks.add(new Task(nowMs + delayMs, task));
  }

  @Override
  public long getNowMs() {
    return nowMs;
  }

  @Override
  public long getWallClockMs() {
    return nowMs;
  }

  @Override
  public RandomGenerator getRandom() {
    return new SplittableRandom(1);
  }

  @Override
  public MetadataImage getMetadata() {
    return MetadataImage.EMPTY.withEndOffset(imageOffset);
  }
}
