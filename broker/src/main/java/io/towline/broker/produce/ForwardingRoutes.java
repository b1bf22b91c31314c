package io.towline.broker.produce;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The order of one client connection's requests, and the leaders that took its batches.
 * Thread-safe.
 */
final class ForwardingRoutes {
  /** About 2 MB. A batch without a route is not pipelined, which a busy client cannot sustain. */
  private static final int MAX_ROUTE_COUNT = 16_384;

  /** Twice kafkajs's metadata age. A client that stays for longer moves only after an error. */
  private static final long MAX_ROUTE_AGE_MS = 600_000;

  /** Three quarters of the default pipeline. */
  private static final int BACKLOG_REQUEST_COUNT = 48;

  record Key(String topic, int index) {}

  /** The leader of {@code leaderEpoch} has accepted forwarded batches since {@code startTimeMs}. */
  record Route(int leaderEpoch, long startTimeMs) {
    boolean isExpired(long nowMs) {
      return nowMs - startTimeMs > MAX_ROUTE_AGE_MS;
    }
  }

  /** A request's progress: its pipelined batches are sent, and it is answered. */
  record Progress(CompletableFuture<Boolean> dispatch, CompletableFuture<Boolean> response) {}

  @GuardedBy("this")
  private final LinkedHashMap<Key, Route> routes = new LinkedHashMap<>();

  @GuardedBy("this")
  private Progress last =
      new Progress(
          CompletableFuture.completedFuture(true), CompletableFuture.completedFuture(true));

  @GuardedBy("this")
  private int unansweredCount;

  @GuardedBy("this")
  private long backlogStartMs;

  @GuardedBy("this")
  private boolean isThrottled;

  /** Returns the progress of the request before that of {@code progress}. */
  synchronized Progress addRequest(Progress progress, long nowMs) {
    if (++unansweredCount < BACKLOG_REQUEST_COUNT) {
      backlogStartMs = nowMs;
    }
    Progress previous = last;
    last = progress;
    return previous;
  }

  synchronized void removeRequest() {
    unansweredCount--;
  }

  /** A stock or 0.2.0 leader charges all forwarded clients to one quota. */
  synchronized void recordThrottle() {
    isThrottled = true;
  }

  /**
   * Returns true once after a leader's throttle, and once for each timeout during which the client
   * has sent faster than it is served.
   */
  synchronized boolean takeOverload(long nowMs) {
    boolean isOverloaded = isThrottled || nowMs - backlogStartMs > ProduceForwarder.TIMEOUT_MS;
    if (isOverloaded) {
      isThrottled = false;
      backlogStartMs = nowMs;
    }
    return isOverloaded;
  }

  synchronized @Nullable Route findRoute(Key key) {
    return routes.get(key);
  }

  synchronized void addRoute(Key key, Route route) {
    if (routes.putIfAbsent(key, route) == null) {
      // An earlier backlog, such as that of a pause, is not the forwarding's.
      backlogStartMs = route.startTimeMs();
    }
    if (routes.size() > MAX_ROUTE_COUNT) {
      routes.pollFirstEntry();
    }
  }

  synchronized void removeRoute(Key key) {
    routes.remove(key);
  }
}
