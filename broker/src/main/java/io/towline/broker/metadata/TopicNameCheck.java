package io.towline.broker.metadata;

import static java.util.Objects.requireNonNull;

import io.netty.util.AttributeKey;
import io.towline.broker.lifecycle.WatchedImage;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Cluster;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.network.Connection;
import io.towline.network.Futures;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.PeerVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a request that names topics from running on an image in which a name belongs to a
 * re-created topic's predecessor. Controllers with the name reuse barrier exclude that. Under any
 * others, the image must reach the {@link MetadataReadIndex}, or the offset of {@link PeerMetadata}
 * while the quorum does not answer, so that requests are still served in an outage.
 *
 * <p>Any thread may call it; only the scheduler's thread changes its state.
 */
public final class TopicNameCheck {
  private static final long TIMEOUT_MS = 1_000;
  private static final long RETRY_DELAY_MS = 100;
  private static final long PEER_QUERY_DELAY_MS = 250;

  /** Exceeds the duration of an unanswered round, unless this process was paused. */
  private static final long SILENCE_VALIDITY_MS = 1_500;

  /**
   * Re-creating a topic takes three records: RemoveTopic, Topic and Partition. Under a stock leader
   * below 4.1, the image of an idle cluster nearly always lacks one NoOpRecord, because an observer
   * learns the high watermark only from its next Fetch response.
   */
  private static final int SAFE_LAG_RECORD_COUNT = 2;

  /** The first and last index of a connection's requests that an earlier one's check covers. */
  private record CheckedRequests(long firstIndex, long lastIndex) {}

  private static final AttributeKey<CheckedRequests> CHECKED_REQUESTS =
      AttributeKey.valueOf(TopicNameCheck.class, "checkedRequests");

  private record Caller(int maxLagRecordCount, CompletableFuture<Boolean> result) {}

  private record BarrierSupport(Cluster cluster, boolean isSupported) {}

  private final Scheduler scheduler;
  private final WatchedImage image;
  private final MetadataReadIndex readIndex;
  private final PeerMetadata peers;
  private volatile BarrierSupport barrierSupport =
      new BarrierSupport(MetadataImage.EMPTY.cluster(), false);

  /** Callers that arrive during a query or the interval after it share the next one. */
  private List<Caller> nextRound = new ArrayList<>();

  /** The highest offset that the quorum has reported. */
  private volatile long committedOffset = -1;

  /**
   * The image's end offset when the last query went unanswered, or -1 if it was answered. Without a
   * quorum, no topic can be re-created, so requests do not wait while the image stays there.
   */
  private long unansweredOffset = -1;

  private long silenceExpiryMs;
  private boolean isRoundActive;

  public TopicNameCheck(
      Scheduler scheduler, WatchedImage image, MetadataReadIndex readIndex, PeerMetadata peers) {
    this.scheduler = scheduler;
    this.image = image;
    this.readIndex = readIndex;
    this.peers = peers;
  }

  /** Returns whether no controller reuses a name before this broker has stopped serving it. */
  @SuppressWarnings("ReferenceEquality") // Images share an unchanged Cluster.
  public boolean hasReuseBarrier() {
    Cluster cluster = image.getImage().cluster();
    BarrierSupport support = barrierSupport;
    if (support.cluster() != cluster) {
      support =
          new BarrierSupport(
              cluster, PeerCapabilities.areAllControllersAtLeast(cluster, PeerVersion.RELEASE_0_4));
      barrierSupport = support;
    }
    return support.isSupported();
  }

  /** Returns the highest committed end offset that the quorum or a peer has reported. */
  public long getKnownOffset() {
    return Math.max(committedOffset, peers.getEndOffset());
  }

  /** Returns whether a re-creation fits between the image's end and {@code endOffset}. */
  public boolean mayLackRecreation(long endOffset) {
    return endOffset - image.getImage().endOffset() > SAFE_LAG_RECORD_COUNT;
  }

  public boolean hasTopic(Topic topic) {
    return image.getImage().getTopic(topic.id()) != null;
  }

  /** Returns false if the image or a peer's later one shows that {@code topic} is deleted. */
  public CompletableFuture<Boolean> confirmWithPeer(Topic topic) {
    return mayLackRecreation(peers.getEndOffset())
        ? peers.queryIsReplaced(topic).thenApply(isReplaced -> !isReplaced && hasTopic(topic))
        : CompletableFuture.completedFuture(hasTopic(topic));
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
    return hasReuseBarrier()
        ? CompletableFuture.completedFuture(true)
        : waitForLag(SAFE_LAG_RECORD_COUNT);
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
    scheduler.execute(() -> {
      nextRound.add(new Caller(maxLagRecordCount, result));
      if (isQuorumUnresponsive()) {
        waitForImage(takeNextRound(), 0);
      } else if (!isRoundActive) {
        startRound();
      }
    });
    return result;
  }

  private boolean isQuorumUnresponsive() {
    return image.getImage().endOffset() == unansweredOffset
        && scheduler.getNowMs() < silenceExpiryMs;
  }

  private List<Caller> takeNextRound() {
    List<Caller> round = nextRound;
    nextRound = new ArrayList<>();
    return round;
  }

  private void startRound() {
    List<Caller> round = takeNextRound();
    isRoundActive = true;
    long startMs = scheduler.getNowMs();
    long nextQueryMs = startMs + getQueryIntervalMs();
    var answer = new CompletableFuture<Long>();
    scheduler.schedule(() -> answer.complete(MetadataReadIndex.UNKNOWN_OFFSET), TIMEOUT_MS);
    scheduler.schedule(
        () -> {
          if (!answer.isDone() || mayLackRecreation(answer.resultNow())) {
            peers.queryOffsets();
          }
        },
        PEER_QUERY_DELAY_MS);
    Futures.handleResult(
        readIndex.queryOffset(),
        (offset, _) -> {
          // A failed query runs into the timeout, during which the peers answer.
          if (requireNonNull(offset) != MetadataReadIndex.UNKNOWN_OFFSET) {
            scheduler.execute(() -> answer.complete(offset));
          }
        });
    Futures.handleResult(
        answer, (offset, _) -> handleAnswer(round, requireNonNull(offset), startMs, nextQueryMs));
  }

  /** 1 ms for each group coordinator, so that together they send at most 1,000 queries a second. */
  private int getQueryIntervalMs() {
    MetadataView metadata = image.getImage();
    Topic topic = metadata.getTopic(TopicNames.CONSUMER_OFFSETS);
    return topic == null ? 0 : Math.min(topic.partitionCount(), metadata.getBrokers().size());
  }

  private void handleAnswer(List<Caller> round, long offset, long startMs, long nextQueryMs) {
    long nowMs = scheduler.getNowMs();
    unansweredOffset = offset < 0 ? image.getImage().endOffset() : -1;
    if (offset > committedOffset) {
      committedOffset = offset;
    }
    // A query that timed out during a pause proves nothing for the callers that came after it.
    silenceExpiryMs = nowMs - startMs < SILENCE_VALIDITY_MS ? nowMs + SILENCE_VALIDITY_MS : nowMs;
    if (isQuorumUnresponsive()) {
      round.addAll(takeNextRound());
    }
    waitForImage(round, TIMEOUT_MS);
    scheduler.schedule(
        this::endRound, offset < 0 ? RETRY_DELAY_MS : Math.max(0, nextQueryMs - nowMs));
  }

  private void endRound() {
    isRoundActive = false;
    // The quorum may return without sending metadata to this broker.
    if (!nextRound.isEmpty() || isQuorumUnresponsive()) {
      startRound();
    }
  }

  private void waitForImage(List<Caller> round, long timeoutMs) {
    var callersByOffset = new TreeMap<Long, List<Caller>>();
    long peerBoundedOffset = getKnownOffset() - SAFE_LAG_RECORD_COUNT;
    for (Caller caller : round) {
      long endOffset =
          unansweredOffset < 0 ? committedOffset - caller.maxLagRecordCount() : peerBoundedOffset;
      callersByOffset.computeIfAbsent(endOffset, _ -> new ArrayList<>()).add(caller);
    }
    // In order of arrival, so that no commit overtakes another.
    callersByOffset.forEach((endOffset, callers) -> {
      var _ =
          readIndex
              .waitForOffset(image, endOffset, timeoutMs)
              .thenAcceptAsync(
                  isReached -> callers.forEach(caller -> caller.result().complete(isReached)),
                  scheduler);
    });
  }
}
