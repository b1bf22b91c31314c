package io.towline.broker.coordinator;

import static java.util.Objects.requireNonNull;

import io.netty.util.AttributeKey;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.network.Connection;
import io.towline.network.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a request that names topics from running on an outdated image, in which the name can belong
 * to a deleted topic. Any thread may call it; all state is confined to the environment's thread.
 */
public final class MetadataLag {
  public static final long TIMEOUT_MS = 1_000;
  private static final long RETRY_DELAY_MS = 100;
  private static final long POLL_INTERVAL_MS = 5;

  /** Exceeds the duration of an unanswered round, unless this process was paused. */
  private static final long SILENCE_VALIDITY_MS = 1_500;

  /**
   * Re-creating a topic takes three records: RemoveTopic, Topic and Partition. Under a stock leader
   * below 4.1, the image of an idle cluster nearly always lacks one NoOpRecord, because an observer
   * learns the high watermark only from its next Fetch response.
   */
  public static final int SAFE_LAG_RECORD_COUNT = 2;

  /** The first and last index of a connection's requests that an earlier one's check covers. */
  private record CheckedRequests(long firstIndex, long lastIndex) {}

  private static final AttributeKey<CheckedRequests> CHECKED_REQUESTS =
      AttributeKey.valueOf(MetadataLag.class, "checkedRequests");

  private record Caller(int maxLagRecordCount, CompletableFuture<Boolean> result) {}

  private record ImageWait(long endOffset, long deadlineMs, CompletableFuture<Boolean> result) {}

  private final CoordinatorEnvironment environment;
  private final MetadataCatchUp.OffsetQuery query;

  /** Callers that arrive during a query or the interval after it share the next one. */
  private List<Caller> nextRound = new ArrayList<>();

  /** In order of arrival, so that no commit overtakes another. */
  private List<ImageWait> imageWaits = new ArrayList<>();

  /** The highest offset that the quorum has reported. */
  private long committedOffset = -1;

  /**
   * The image's end offset when the last query went unanswered, or -1 if it was answered. Without a
   * quorum, no topic can be re-created, so requests do not wait while the image stays there.
   */
  private long unansweredOffset = -1;

  private long silenceExpiryMs;
  private boolean isRoundActive;
  private boolean isPollScheduled;

  public MetadataLag(CoordinatorEnvironment environment, MetadataCatchUp.OffsetQuery query) {
    this.environment = environment;
    this.query = query;
  }

  /**
   * Waits for all that the quorum reports as committed; while it is silent, this equals {@link
   * #waitUntilNoTopicIsReplaced}. The result is false if the image still lags after a timeout. The
   * future never fails.
   */
  public CompletableFuture<Boolean> waitUntilCurrent() {
    return waitForLag(0);
  }

  /** Like {@link #waitUntilCurrent}, but accepts a lag that cannot hold a topic's re-creation. */
  public CompletableFuture<Boolean> waitUntilNoTopicIsReplaced() {
    return waitForLag(SAFE_LAG_RECORD_COUNT);
  }

  /**
   * Checks the current request of {@code connection} together with those that have arrived behind
   * it, so that the query interval does not limit the rate of pipelined commits. Call it from a
   * handler.
   */
  public CompletableFuture<Boolean> waitUntilNoTopicIsReplaced(Connection connection) {
    var attribute = connection.attributes().attr(CHECKED_REQUESTS);
    CheckedRequests checked = attribute.get();
    long index = connection.getRequestIndex();
    if (checked != null && checked.firstIndex() <= index && index <= checked.lastIndex()) {
      return CompletableFuture.completedFuture(true);
    }
    var waiting = new CheckedRequests(index + 1, index + connection.getWaitingRequestCount());
    return waitUntilNoTopicIsReplaced()
        .thenApply(isCurrent -> {
          attribute.set(isCurrent ? waiting : null);
          return isCurrent;
        });
  }

  private CompletableFuture<Boolean> waitForLag(int maxLagRecordCount) {
    var result = new CompletableFuture<Boolean>();
    environment.execute(() -> {
      nextRound.add(new Caller(maxLagRecordCount, result));
      if (isQuorumSilent()) {
        waitForImage(takeNextRound(), environment.getNowMs());
      } else if (!isRoundActive) {
        startRound();
      }
    });
    return result;
  }

  private boolean isQuorumSilent() {
    return environment.getMetadata().endOffset() == unansweredOffset
        && environment.getNowMs() < silenceExpiryMs;
  }

  private List<Caller> takeNextRound() {
    List<Caller> round = nextRound;
    nextRound = new ArrayList<>();
    return round;
  }

  private void startRound() {
    List<Caller> round = takeNextRound();
    isRoundActive = true;
    long startMs = environment.getNowMs();
    long nextQueryMs = startMs + getQueryIntervalMs();
    var answer = new CompletableFuture<Long>();
    environment.schedule(() -> answer.complete(-1L), TIMEOUT_MS);
    query.queryMetadataOffset(offset -> environment.execute(() -> answer.complete(offset)));
    Futures.handleResult(
        answer, (offset, _) -> handleAnswer(round, requireNonNull(offset), startMs, nextQueryMs));
  }

  /** 1 ms for each group coordinator, so that together they send at most 1,000 queries a second. */
  private int getQueryIntervalMs() {
    MetadataView metadata = environment.getMetadata();
    Topic topic = metadata.getTopic(GroupCoordinator.TOPIC);
    return topic == null ? 0 : Math.min(topic.partitionCount(), metadata.getBrokers().size());
  }

  private void handleAnswer(List<Caller> round, long offset, long startMs, long nextQueryMs) {
    long nowMs = environment.getNowMs();
    unansweredOffset = offset < 0 ? environment.getMetadata().endOffset() : -1;
    committedOffset = Math.max(committedOffset, offset);
    // A query that timed out during a pause proves nothing for the callers that came after it.
    silenceExpiryMs = nowMs - startMs < SILENCE_VALIDITY_MS ? nowMs + SILENCE_VALIDITY_MS : nowMs;
    if (isQuorumSilent()) {
      round.addAll(takeNextRound());
    }
    waitForImage(round, nowMs + TIMEOUT_MS);
    environment.schedule(
        this::endRound, offset < 0 ? RETRY_DELAY_MS : Math.max(0, nextQueryMs - nowMs));
  }

  private void endRound() {
    isRoundActive = false;
    // The quorum may return without sending metadata to this broker.
    if (!nextRound.isEmpty() || isQuorumSilent()) {
      startRound();
    }
  }

  private void waitForImage(List<Caller> round, long deadlineMs) {
    for (Caller caller : round) {
      long endOffset =
          unansweredOffset < 0
              ? committedOffset - caller.maxLagRecordCount()
              : Math.max(committedOffset, query.getReplacementOffset()) - SAFE_LAG_RECORD_COUNT;
      imageWaits.add(new ImageWait(endOffset, deadlineMs, caller.result()));
    }
    pollImage();
  }

  private void pollImage() {
    long endOffset = environment.getMetadata().endOffset();
    long nowMs = environment.getNowMs();
    List<ImageWait> polledWaits = imageWaits;
    imageWaits = new ArrayList<>();
    for (ImageWait wait : polledWaits) {
      if (endOffset >= wait.endOffset() || nowMs >= wait.deadlineMs()) {
        wait.result().complete(endOffset >= wait.endOffset());
      } else {
        imageWaits.add(wait);
      }
    }
    if (!imageWaits.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      environment.schedule(
          () -> {
            isPollScheduled = false;
            pollImage();
          },
          POLL_INTERVAL_MS);
    }
  }
}
