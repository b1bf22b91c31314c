package io.towline.broker.partition.follower;

import io.towline.protocol.message.fetch.FetchRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Whether consumers may read from followers, and which leaders still answer this broker.
 * Thread-safe.
 */
public final class FollowerReads {
  /** How late a leader's response may be before its follower sends the consumers back to it. */
  private static final long CONTACT_TIMEOUT_MS = 2_000;

  private final boolean isEnabled;
  private final Map<Integer, Long> contactDeadlinesMs = new ConcurrentHashMap<>();

  public FollowerReads(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  /** Whether {@code request} comes from a consumer that may read from a follower. */
  public boolean appliesTo(FetchRequest request) {
    return isEnabled && request.getSenderId() < 0 && !request.rackId().isEmpty();
  }

  /**
   * Records a response of broker {@code leaderId}, whose next one is due at {@code nextResponseMs}.
   */
  public void recordResponse(int leaderId, long nextResponseMs) {
    if (isEnabled) {
      contactDeadlinesMs.put(leaderId, nextResponseMs + CONTACT_TIMEOUT_MS);
    }
  }

  boolean hasContact(int leaderId, long nowMs) {
    return nowMs < contactDeadlinesMs.getOrDefault(leaderId, Long.MIN_VALUE);
  }
}
