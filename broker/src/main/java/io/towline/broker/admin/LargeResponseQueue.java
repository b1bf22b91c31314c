package io.towline.broker.admin;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Makes large responses wait for each other, since a refused reservation closes the connection. A
 * connection has a limited number of requests, which bounds the queue. Batches of dead letters wait
 * likewise, one for each share partition. Thread-safe.
 */
public final class LargeResponseQueue {
  private record Waiter(long sizeBytes, long limitBytes, Consumer<Runnable> task) {}

  @GuardedBy("this")
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  @GuardedBy("this")
  private long admittedBytes;

  /**
   * Calls {@code task} once {@code sizeBytes} and the admitted responses fit in {@code limitBytes},
   * or none is admitted. Its argument ends the admission, and may run more than once.
   */
  public void submit(long sizeBytes, long limitBytes, Consumer<Runnable> task) {
    synchronized (this) {
      waiters.add(new Waiter(sizeBytes, limitBytes, task));
    }
    admitWaiters(0);
  }

  private void admitWaiters(long releasedBytes) {
    var admitted = new ArrayList<Waiter>();
    synchronized (this) {
      admittedBytes -= releasedBytes;
      while (!waiters.isEmpty()
          && (admittedBytes == 0
              || admittedBytes + waiters.element().sizeBytes <= waiters.element().limitBytes)) {
        admittedBytes += waiters.element().sizeBytes;
        admitted.add(waiters.remove());
      }
    }
    for (Waiter waiter : admitted) {
      var isReleased = new AtomicBoolean();
      waiter.task.accept(() -> admitWaiters(isReleased.getAndSet(true) ? 0 : waiter.sizeBytes));
    }
  }
}
