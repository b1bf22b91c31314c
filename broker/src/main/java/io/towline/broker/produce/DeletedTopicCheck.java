package io.towline.broker.produce;

import io.towline.broker.metadata.TopicNameCheck;
import io.towline.metadata.Topic;
import io.towline.node.LeadershipLease;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Limits the {@link TopicNameCheck} of Produce requests to the gaps in a leader's lease. A lagging
 * image delays acknowledgements once, and then stops only those of a topic that a peer reports as
 * re-created. Thread-safe.
 */
public final class DeletedTopicCheck {
  /** How long a check replaces the lease, which bounds the queries of a broker without one. */
  private static final long VALIDITY_MS = 500;

  private static final long NO_LEASE = -1;

  /** A check's read index, with the lease's gap count and the time at its start. */
  private record CompletedCheck(long offset, long gapCount, long startMs) {}

  private final TopicNameCheck names;
  private final LeadershipLease lease;
  private final LongSupplier clockMs;
  private volatile CompletedCheck lastCheck = new CompletedCheck(-1, NO_LEASE, Long.MIN_VALUE);

  /** The read index of the last check whose wait for the image timed out. */
  private volatile long timedOutOffset = -1;

  public DeletedTopicCheck(TopicNameCheck names, LeadershipLease lease, LongSupplier clockMs) {
    this.names = names;
    this.lease = lease;
    this.clockMs = clockMs;
  }

  /** Returns whether a batch of {@code topic} may be acknowledged without {@link #confirmTopic}. */
  boolean isConfirmed(Topic topic) {
    CompletedCheck check = lastCheck;
    return names.hasReuseBarrier()
        || (isValid(check) && !names.mayLackRecreation(check.offset()) && names.hasTopic(topic));
  }

  /** Returns false if {@code topic} is known to be deleted. The future never fails. */
  CompletableFuture<Boolean> confirmTopic(Topic topic) {
    if (isValid(lastCheck)) {
      return names.confirmWithPeer(topic);
    }
    long gapCount = lease.getGapCount();
    long startMs = clockMs.getAsLong();
    boolean hasLease = lease.isValid(startMs);
    CompletableFuture<Void> check =
        names
            .waitUntilNoTopicIsReplaced()
            .thenAccept(isCurrent -> {
              long offset = names.getKnownOffset();
              timedOutOffset = isCurrent ? -1 : offset;
              lastCheck = new CompletedCheck(offset, hasLease ? gapCount : NO_LEASE, startMs);
            });
    return names.mayLackRecreation(timedOutOffset)
        ? names.confirmWithPeer(topic)
        : check.thenCompose(_ -> names.confirmWithPeer(topic));
  }

  private boolean isValid(CompletedCheck check) {
    long nowMs = clockMs.getAsLong();
    return (lease.isValid(nowMs) && lease.getGapCount() == check.gapCount())
        || nowMs < check.startMs() + VALIDITY_MS;
  }
}
