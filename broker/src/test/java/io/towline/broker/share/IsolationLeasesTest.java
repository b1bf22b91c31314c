package io.towline.broker.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationLeasesTest {
  private static final class QueueScheduler implements Scheduler {
    final List<Runnable> tasks = new ArrayList<>();
    long nowMs = 100_000;

    @Override
    public long getNowMs() {
      return nowMs;
    }

    @Override
    public long getWallClockMs() {
      return nowMs;
    }

    @Override
    public boolean tryExecute(Runnable task) {
      return tasks.add(task);
    }

    @Override
    public Runnable schedule(Runnable task, long delayMs) {
      throw new UnsupportedOperationException("QueueScheduler has no timers");
    }
  }

  /** T-971: a response that had outlasted its lease still granted it. */
  @ParameterizedTest
  @CsvSource({"5000, 0, true", "5001, 0, false", "0, 5001, false"})
  void acceptsAGrantOnlyWithinTheTimeoutOfItsRequest(
      long responseDelayMs, long queueDelayMs, boolean expected) {
    var scheduler = new QueueScheduler();
    var results = new ArrayList<Boolean>();
    var errorHandler = IsolationLeases.createErrorHandler(scheduler, results::add);

    scheduler.nowMs += responseDelayMs;
    errorHandler.accept(ErrorCode.NONE);
    scheduler.nowMs += queueDelayMs;
    scheduler.tasks.forEach(Runnable::run);

    assertThat(results).containsExactly(expected);
  }
}
