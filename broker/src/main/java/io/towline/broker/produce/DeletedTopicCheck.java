package io.towline.broker.produce;

import static java.util.Objects.requireNonNull;

import io.towline.broker.coordinator.MetadataLag;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.network.Futures;
import io.towline.node.LeadershipLease;
import io.towline.protocol.Uuid;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Keeps a leader that has had a gap in its lease from acknowledging a batch in the predecessor of a
 * re-created topic. A silent quorum delays acknowledgements once, and stops them only if another
 * broker reports a re-creation. Thread-safe.
 */
public final class DeletedTopicCheck {
  /** How long an answer replaces the lease, which bounds the queries of a broker without one. */
  private static final long ANSWER_VALIDITY_MS = 500;

  private static final long RETRY_DELAY_MS = 20;
  private static final long NO_LEASE = -1;

  /** The quorum's high watermark, with the lease's gap count and the time before its query. */
  private record Answer(long offset, long gapCount, long startMs) {}

  private final CoordinatorEnvironment environment;
  private final MetadataCatchUp.OffsetQuery query;
  private final LeadershipLease lease;
  private final MetadataLag lag;
  private volatile Answer lastAnswer = new Answer(-1, NO_LEASE, Long.MIN_VALUE);

  public DeletedTopicCheck(
      CoordinatorEnvironment environment,
      MetadataCatchUp.OffsetQuery query,
      LeadershipLease lease) {
    this.environment = environment;
    this.query = query;
    this.lease = lease;
    lag = new MetadataLag(environment, new RecordingQuery());
  }

  /** Whether {@link #isDeleted} needs no preceding {@link #waitForImage}. */
  boolean isImageCurrent() {
    Answer answer = lastAnswer;
    long nowMs = environment.getNowMs();
    return ((lease.isValid(nowMs) && lease.getGapCount() == answer.gapCount())
            || nowMs < answer.startMs() + ANSWER_VALIDITY_MS)
        && !mayLackReplacement(answer.offset());
  }

  boolean isDeleted(Uuid topicId) {
    return environment.getMetadata().getTopic(topicId) == null;
  }

  /** Returns false if the image is known to lag after {@code timeoutMs}. The future never fails. */
  CompletableFuture<Boolean> waitForImage(int timeoutMs) {
    var result = new CompletableFuture<Boolean>();
    checkLag(environment.getNowMs() + timeoutMs, result);
    return result;
  }

  private void checkLag(long deadlineMs, CompletableFuture<Boolean> result) {
    Answer previousAnswer = lastAnswer;
    Futures.handleResult(
        lag.waitUntilNoTopicIsReplaced(),
        (isCurrent, _) -> {
          // A lag that remains when the quorum fails must not stop writes for the whole outage.
          if (requireNonNull(isCurrent)
              || (lastAnswer.equals(previousAnswer)
                  && !mayLackReplacement(query.getReplacementOffset()))) {
            result.complete(true);
          } else if (environment.getNowMs() >= deadlineMs) {
            result.complete(false);
          } else {
            environment.schedule(RETRY_DELAY_MS, () -> checkLag(deadlineMs, result));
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
      query.queryMetadataOffset(offset -> {
        if (offset >= 0) {
          lastAnswer = new Answer(offset, hasLease ? gapCount : NO_LEASE, startMs);
        }
        callback.accept(offset);
      });
    }

    @Override
    public long getReplacementOffset() {
      return query.getReplacementOffset();
    }
  }
}
