package io.towline.broker.lifecycle;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a registered broker's lease, on a thread that waits for nothing but the controller. A
 * heartbeat goes out each interval, and at once when something that it reports has changed.
 */
public final class Heartbeats implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);

  /** The interval while the broker waits to be unfenced or released, or after a failure. */
  private static final int TRANSITION_INTERVAL_MS = 20;

  /** Bounds the rate of heartbeats that metadata changes trigger. */
  private static final int MIN_INTERVAL_MS = 2;

  /** After this many intervals without an answer, a shutdown stops waiting for the controller. */
  private static final int MAX_UNANSWERED_INTERVALS = 3;

  /** What the broker asks the controller for. */
  public enum Goal {
    FENCED,
    UNFENCED,
    SHUT_DOWN
  }

  /** The values that a heartbeat reports. Implementations are thread-safe and do not block. */
  public interface Report {
    /** The offset of the last applied metadata record, or -1. */
    long getMetadataOffset();

    List<Uuid> getOfflineDirectoryIds();

    /** Null while the set is unknown or the cluster cannot store it. */
    @Nullable List<Uuid> findCordonedDirectoryIds();
  }

  private final int brokerId;
  private final long brokerEpoch;
  private final int intervalMs;
  private final ControllerChannel channel;
  private final Report report;
  private final Thread thread =
      Thread.ofPlatform().name("broker-heartbeat").daemon().unstarted(this::run);
  private final Semaphore triggers = new Semaphore(0);
  private final CountDownLatch release = new CountDownLatch(1);
  private volatile Goal goal = Goal.FENCED;
  private volatile long lastAnswerNanos = System.nanoTime();

  // The fields below belong to the thread.
  private boolean isFenced = true;
  private ErrorCode lastError = ErrorCode.NONE;

  public Heartbeats(Config config, long brokerEpoch, ControllerChannel channel, Report report) {
    this.brokerEpoch = brokerEpoch;
    this.channel = channel;
    this.report = report;
    brokerId = config.get(NodeSettings.NODE_ID);
    intervalMs = config.get(LifecycleSettings.HEARTBEAT_INTERVAL_MS);
  }

  public void start() {
    thread.start();
  }

  public void setGoal(Goal next) {
    goal = next;
    triggerHeartbeat();
  }

  /** Sends the next heartbeat without waiting for the interval. */
  public void triggerHeartbeat() {
    triggers.release();
  }

  /**
   * Returns whether the controller released the broker before it stopped responding or {@code
   * timeoutMs} elapsed.
   */
  public boolean waitForRelease(int timeoutMs) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!release.await(TRANSITION_INTERVAL_MS, MILLISECONDS)) {
      long nowNanos = System.nanoTime();
      if (nowNanos - startNanos > MILLISECONDS.toNanos(timeoutMs)
          || Math.min(nowNanos - startNanos, nowNanos - lastAnswerNanos)
              > MAX_UNANSWERED_INTERVALS * MILLISECONDS.toNanos(intervalMs)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      // A heartbeat after the release would start a new lease, and delay the next registration.
      while (release.getCount() > 0) {
        triggers.drainPermits();
        int delayMs = sendHeartbeat();
        Thread.sleep(MIN_INTERVAL_MS);
        boolean _ = triggers.tryAcquire(delayMs, MILLISECONDS);
      }
    } catch (InterruptedException _) {
      LOG.debug("Heartbeats have stopped");
    }
  }

  /** Returns the delay until the next heartbeat. */
  private int sendHeartbeat() throws InterruptedException {
    Goal requested = goal;
    var request =
        new BrokerHeartbeatRequest(
            brokerId,
            brokerEpoch,
            report.getMetadataOffset(),
            requested == Goal.FENCED,
            requested == Goal.SHUT_DOWN,
            report.getOfflineDirectoryIds(),
            report.findCordonedDirectoryIds());
    BrokerHeartbeatResponse response;
    try {
      response =
          channel
              .send(
                  request,
                  answer -> answer.errorCode() == ErrorCode.NOT_CONTROLLER.code(),
                  intervalMs)
              .get();
    } catch (ExecutionException e) {
      LOG.warn("{}", requireNonNull(e.getCause()).getMessage());
      return TRANSITION_INTERVAL_MS;
    }
    ErrorCode error = ErrorCode.forCode(response.errorCode());
    if (error != ErrorCode.NONE && error != lastError) {
      LOG.warn(
          "The controller refused the heartbeat of epoch {}: {}{}",
          brokerEpoch,
          error,
          error == ErrorCode.STALE_BROKER_EPOCH
              ? ". The registration was removed or replaced; restart this broker"
              : "");
    }
    lastError = error;
    if (error != ErrorCode.NONE) {
      return intervalMs / 2;
    }
    lastAnswerNanos = System.nanoTime();
    if (response.isFenced() != isFenced) {
      isFenced = response.isFenced();
      LOG.info(
          "The controller has {} broker {} (requested: {})",
          isFenced ? "fenced" : "unfenced",
          brokerId,
          requested);
    }
    if (response.shouldShutDown() && requested == Goal.SHUT_DOWN) {
      release.countDown();
    }
    boolean isInTransition =
        requested == Goal.SHUT_DOWN || (requested == Goal.UNFENCED && isFenced);
    return isInTransition ? TRANSITION_INTERVAL_MS : intervalMs;
  }
}
