package io.towline.broker.produce;

import io.towline.broker.coordinator.MetadataLag;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.node.LeadershipLease;
import io.towline.protocol.Uuid;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Keeps a leader that has had a gap in its lease from acknowledging a batch in the predecessor of a
 * re-created topic. A silent quorum or a lagging image delays acknowledgements once, and stops only
 * those of a topic that another broker reports as re-created. Thread-safe.
 */
public final class DeletedTopicCheck {
  /** How long an answer replaces the lease, which bounds the queries of a broker without one. */
  private static final long ANSWER_VALIDITY_MS = 500;

  private static final long NO_LEASE = -1;

  /** The quorum's high watermark, with the lease's gap count and the time before its query. */
  private record Answer(long offset, long gapCount, long startMs) {}

  private final CoordinatorEnvironment environment;
  private final MetadataCatchUp.OffsetQuery query;
  private final Predicate<Uuid> isReplaced;
  private final LeadershipLease lease;
  private final MetadataLag lag;
  private volatile Answer lastAnswer = new Answer(-1, NO_LEASE, Long.MIN_VALUE);

  /** The gap count of the lease under which the wait for the image has timed out. */
  private volatile long timedOutGapCount = NO_LEASE;

  public DeletedTopicCheck(
      CoordinatorEnvironment environment,
      MetadataCatchUp.OffsetQuery query,
      Predicate<Uuid> isReplaced,
      LeadershipLease lease) {
    this.environment = environment;
    this.query = query;
    this.isReplaced = isReplaced;
    this.lease = lease;
    lag = new MetadataLag(environment, new RecordingQuery());
  }

  /** Whether {@link #isDeleted} needs no preceding {@link #waitForImage}. */
  boolean canSkipWait() {
    Answer answer = lastAnswer;
    long nowMs = environment.getNowMs();
    boolean hasLease = lease.isValid(nowMs);
    long gapCount = lease.getGapCount();
    boolean isAnswerValid =
        (hasLease && gapCount == answer.gapCount())
            || nowMs < answer.startMs() + ANSWER_VALIDITY_MS;
    return (isAnswerValid && !mayLackReplacement(answer.offset()))
        || (hasLease && gapCount == timedOutGapCount);
  }

  boolean isDeleted(Uuid topicId) {
    return isReplaced.test(topicId) || environment.getMetadata().getTopic(topicId) == null;
  }

  /** Completes when the image is current, or after {@link MetadataLag}'s timeouts. Never fails. */
  CompletableFuture<?> waitForImage() {
    return lag.waitUntilNoTopicIsReplaced()
        .thenAccept(isCurrent -> {
          if (!isCurrent) {
            // Detects an outage that began during the wait, so that it does not delay a second
            // write.
            var _ = lag.waitUntilNoTopicIsReplaced();
          }
        });
  }

  private boolean mayLackReplacement(long endOffset) {
    return endOffset - environment.getMetadata().endOffset() > MetadataLag.SAFE_LAG_RECORD_COUNT;
  }

  private final class RecordingQuery implements MetadataCatchUp.OffsetQuery {
    @Override
    public void queryMetadataOffset(LongConsumer callback) {
      long gapCount = lease.getGapCount();
      long startMs = environment.getNowMs();
      boolean hasLease = lease.isValid(startMs);
      if (hasLease) {
        environment.schedule(() -> timedOutGapCount = gapCount, MetadataLag.TIMEOUT_MS);
      }
      query.queryMetadataOffset(offset -> {
        // A refused query runs into the timeout, during which the topics are compared with peers.
        if (offset >= 0) {
          lastAnswer = new Answer(offset, hasLease ? gapCount : NO_LEASE, startMs);
          callback.accept(offset);
        }
      });
    }

    @Override
    public long getReplacementOffset() {
      return query.getReplacementOffset();
    }
  }
}
