package io.towline.bench.quorum;

import java.util.ArrayDeque;
import org.apache.kafka.common.protocol.Errors;

/** A simulated broker, which has no replicas and serves no client. Confined to the control loop. */
abstract sealed class Broker permits StockBroker, TowlineBroker {
  enum State {
    STOPPED,
    STARTING,
    RUNNING,
    SHUTTING_DOWN,
    CRASHING
  }

  private record DeferredChange(long requiredOffset, Runnable submission) {}

  final int id;
  State state = State.STOPPED;

  /** Other threads read it. */
  volatile long epoch = -1;

  long stoppedNanos;

  private final ArrayDeque<DeferredChange> deferredChanges = new ArrayDeque<>();

  Broker(int id) {
    this.id = id;
  }

  /** Returns 0 for NEW_LEADER_ELECTED, which reports the committed completion of a reassignment. */
  static short normalizeErrorCode(short errorCode) {
    return errorCode == Errors.NEW_LEADER_ELECTED.code() ? 0 : errorCode;
  }

  abstract Observer getObserver();

  /** Returns how long a new replica on this broker waits before it fetches from a leader. */
  long getFirstFetchDelayMs(int leaderId) {
    return 0;
  }

  abstract void start();

  abstract void beginControlledShutdown();

  /** Goes silent without closing the heartbeat connection, as a machine that loses power does. */
  abstract void beginCrash();

  /** Queues an ISR change for the next AlterPartition request. */
  abstract void submitChange(Change change);

  /** Queues an ISR change once this broker's applied offset has reached {@code requiredOffset}. */
  final void submitChangeWhenVisible(long requiredOffset, Change change) {
    runWhenApplied(requiredOffset, () -> submitChange(change));
  }

  final void runWhenApplied(long requiredOffset, Runnable submission) {
    deferredChanges.add(new DeferredChange(requiredOffset, submission));
    if (deferredChanges.size() == 1) {
      releaseDeferredChanges();
    }
  }

  final void releaseDeferredChanges() {
    Observer observer = getObserver();
    while (!deferredChanges.isEmpty()) {
      long requiredOffset = deferredChanges.getFirst().requiredOffset();
      if (observer.appliedOffset < requiredOffset) {
        observer.notificationOffset = requiredOffset;
        // The second read covers an advance between the first read and the write above.
        if (observer.appliedOffset < requiredOffset) {
          return;
        }
      }
      deferredChanges.removeFirst().submission().run();
    }
  }
}
