package io.towline.node;

import io.towline.protocol.Uuid;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.extension.MassFailoverNotice;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time during which the controller does not replace a partition leader on suspicion.
 * Thread-safe.
 *
 * <p>Each heartbeat response has a {@link LeaseGrant}. One from a controller that never suspects
 * counts as a long lease of {@value #INTERVALS_PER_LONG_LEASE} heartbeat intervals. A heartbeat
 * with a {@link BrokerCondition} shows that the broker holds no long lease.
 */
public final class LeadershipLease {
  /** With the default settings, a long lease ends 3 s before the broker's session. */
  private static final int INTERVALS_PER_LONG_LEASE = 3;

  /** Twice the default {@code metadataMaxAge} of kafkajs. */
  private static final long EXEMPTION_DURATION_MS = 600_000;

  private final AtomicLong gapCount = new AtomicLong();
  private final TopicExemptions topicExemptions = new TopicExemptions();
  private volatile long exemptionEndMs = Long.MIN_VALUE;
  private volatile long sessionTimeoutMs = PeerCapabilities.DEFAULT_SESSION_TIMEOUT_MS;
  private volatile boolean isAnyBrokerExempt;
  private volatile long expiryMs = Long.MAX_VALUE;
  private volatile boolean hasSuspectingController;
  private volatile BrokerCondition condition = BrokerCondition.NORMAL;
  private volatile Runnable massFailoverListener = () -> {};

  /**
   * Applies the successful response to a heartbeat that was first sent at {@code sentMs}.
   *
   * @param intervalMs the value of {@code broker.heartbeat.interval.ms}
   * @return the delay until the next heartbeat, which is {@code intervalMs} at most
   */
  public int applyResponse(BrokerHeartbeatResponse response, long sentMs, int intervalMs) {
    if (!isValid(sentMs)) {
      gapCount.incrementAndGet();
    }
    if (MassFailoverNotice.decode(response).isInProgress()) {
      massFailoverListener.run();
    }
    LeaseGrant grant = LeaseGrant.decode(response);
    int delayMs = grant.heartbeatDelayMs();
    hasSuspectingController = delayMs > 0;
    isAnyBrokerExempt = grant.isAnyBrokerExempt();
    if (!hasSuspectingController) {
      expiryMs = sentMs + (response.isFenced() ? 0 : (long) intervalMs * INTERVALS_PER_LONG_LEASE);
      return intervalMs;
    }
    expiryMs = sentMs + grant.getDurationMs();
    return Math.min(delayMs, intervalMs);
  }

  /** Sets what runs at each response with a {@link MassFailoverNotice}. It must not block. */
  public void setMassFailoverListener(Runnable listener) {
    massFailoverListener = listener;
  }

  /** Ends the lease, which is unlimited until the broker first contacts a controller. */
  public void invalidate() {
    expiryMs = Long.MIN_VALUE;
  }

  public boolean isValid(long nowMs) {
    return nowMs < expiryMs;
  }

  /** Returns a count that grows before an expired lease becomes valid again. */
  public long getGapCount() {
    return gapCount.get();
  }

  public void setCondition(BrokerCondition next) {
    condition = next;
  }

  /**
   * Asks the controller not to suspect this broker, and to make no optional move in {@code
   * topicNames}, for {@value #EXEMPTION_DURATION_MS} ms.
   */
  public void renewExemption(List<String> topicNames, long nowMs) {
    topicExemptions.renewExemptions(topicNames, nowMs + EXEMPTION_DURATION_MS);
    exemptionEndMs = nowMs + EXEMPTION_DURATION_MS;
  }

  /** Sets the silence after which a controller fences this broker. */
  public void setSessionTimeoutMs(long timeoutMs) {
    sessionTimeoutMs = timeoutMs;
  }

  /** Whether this broker is exempt, and had a lease too recently to be fenced for its silence. */
  public boolean isExemptWithinSession(long nowMs) {
    return isExempt(nowMs) && expiryMs > nowMs - sessionTimeoutMs;
  }

  private boolean isExempt(long nowMs) {
    return nowMs < exemptionEndMs;
  }

  /** Returns {@code offlineDirectoryIds} with the {@link SuspicionExemption} to report, if any. */
  public List<Uuid> appendExemption(List<Uuid> offlineDirectoryIds, long nowMs) {
    if (isExempt(nowMs)) {
      return SuspicionExemption.SENDER.appendTo(
          topicExemptions.getExemptTopics(nowMs).appendTo(offlineDirectoryIds));
    }
    return isAnyBrokerExempt
        ? SuspicionExemption.ANY_BROKER.appendTo(offlineDirectoryIds)
        : offlineDirectoryIds;
  }

  /** Returns the next heartbeat's {@code offlineLogDirs}. */
  public List<Uuid> appendCondition(List<Uuid> offlineDirectoryIds) {
    return hasSuspectingController ? condition.appendTo(offlineDirectoryIds) : offlineDirectoryIds;
  }
}
