package io.towline.broker.partition;

import io.towline.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Callbacks that wait, in order of offset, until a watermark reaches their offset. */
final class OffsetWaiters {
  private record Waiter(
      long offset,
      long deadlineMs,
      boolean isRedirectable,
      Executor executor,
      Consumer<ErrorCode> callback) {
    void complete(ErrorCode error) {
      // The callback may take another replica's lock, so it never runs under this replica's.
      executor.execute(() -> callback.accept(error));
    }
  }

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);

  /**
   * Adds a waiter whose {@code offset} is not below that of any other.
   *
   * @param isRedirectable whether its sender can retry at another leader
   */
  void add(
      long offset,
      long deadlineMs,
      boolean isRedirectable,
      Executor executor,
      Consumer<ErrorCode> callback) {
    waiters.add(new Waiter(offset, deadlineMs, isRedirectable, executor, callback));
  }

  /** Returns whether any waiter has completed. */
  boolean completeUpTo(long watermark) {
    int previousCount = waiters.size();
    while (!waiters.isEmpty() && waiters.getFirst().offset <= watermark) {
      waiters.removeFirst().complete(ErrorCode.NONE);
    }
    return waiters.size() < previousCount;
  }

  void failAll(ErrorCode error) {
    while (!waiters.isEmpty()) {
      waiters.removeFirst().complete(error);
    }
  }

  void failRedirectable(ErrorCode error) {
    waiters.stream().filter(Waiter::isRedirectable).forEach(waiter -> waiter.complete(error));
    waiters.removeIf(Waiter::isRedirectable);
  }

  /** Times out the waiter with {@code callback}, unless it has completed. */
  void cancel(Consumer<ErrorCode> callback) {
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (waiter.callback.equals(callback)) {
        iterator.remove();
        waiter.complete(ErrorCode.REQUEST_TIMED_OUT);
        return;
      }
    }
  }

  /** Fails the waiters that have timed out, and returns the earliest deadline that remains. */
  long expire(long nowMs) {
    long nextDeadlineMs = Long.MAX_VALUE;
    for (int remaining = waiters.size(); remaining > 0; remaining--) {
      Waiter waiter = waiters.removeFirst();
      if (waiter.deadlineMs <= nowMs) {
        waiter.complete(ErrorCode.REQUEST_TIMED_OUT);
      } else {
        nextDeadlineMs = Math.min(nextDeadlineMs, waiter.deadlineMs);
        waiters.add(waiter);
      }
    }
    return nextDeadlineMs;
  }
}
