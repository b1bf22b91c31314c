package io.towline.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.RemoteLogs;
import io.towline.broker.partition.ReplicaWatcher;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.Throttle;
import io.towline.metadata.Topic;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.fetch.FetchRequest;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One partition of a fetch session. The session's lock guards it, except where noted. */
final class SessionEntry implements ReplicaWatcher {
  /** A partition as requests name it: {@code topic} is empty or {@code topicId} is zero. */
  record Key(String topic, Uuid topicId, int index) {}

  /** An entry with its key, its position, and its nodes in the session and in the replica. */
  private static final long ENTRY_BYTES = 320;

  /** How long a difference between two brokers' metadata may last before a follower is told. */
  private static final long MAX_WITHHOLDING_MS = 250;

  private static final long NOT_REFUSED = Long.MAX_VALUE;

  private static final Set<ErrorCode> METADATA_ERRORS =
      EnumSet.of(
          ErrorCode.FENCED_LEADER_EPOCH,
          ErrorCode.UNKNOWN_LEADER_EPOCH,
          ErrorCode.NOT_LEADER_OR_FOLLOWER,
          ErrorCode.UNKNOWN_TOPIC_ID,
          ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);

  private final Key key;
  private final ChangeQueue changes;
  private final int followerId;
  private FetchRequest.Partition position;
  private @Nullable PartitionReplica replica;
  private long reportedHighWatermark = -1;
  private long reportedStartOffset = -1;
  private long refusedSinceMs = NOT_REFUSED;
  private boolean isErrorWithheld;
  private boolean isRemoved;
  private volatile boolean isProgressStale;
  private volatile boolean isAwaitingStore;
  private volatile boolean hasStoreFailed;

  /** Whether the entry is in its {@link ChangeQueue}, whose lock guards this field. */
  boolean isQueued;

  SessionEntry(Key key, FetchRequest.Partition position, ChangeQueue changes, int followerId) {
    this.key = key;
    this.position = position;
    this.changes = changes;
    this.followerId = followerId;
  }

  static long estimateBytes(String topicName) {
    return ENTRY_BYTES + 2L * topicName.length();
  }

  @Override
  public void handleChange(Change change) {
    if (followerId >= 0) {
      if (change == Change.STATE) {
        isProgressStale = true;
      }
      // A follower learns the high watermark with its next records, or when its poll ends. Waking
      // it for that alone would double the replication round trips.
      changes.add(this, change != Change.COMMITTED);
    } else if (change != Change.APPENDED) {
      changes.add(this, true);
    }
  }

  void setPosition(FetchRequest.Partition position) {
    if (position.currentLeaderEpoch() != this.position.currentLeaderEpoch()) {
      // A follower discards a response from before its change of epoch.
      reportedHighWatermark = -1;
      refusedSinceMs = NOT_REFUSED;
    }
    this.position = position;
  }

  int getLeaderEpoch() {
    return position.currentLeaderEpoch();
  }

  /** Whether the leader has changed state since {@link #recordProgress}. */
  boolean isProgressStale() {
    return isProgressStale;
  }

  boolean isInIsr(Replicas replicas) {
    return replica != null && replicas.getBroker().isInIsr(replica.getId(), followerId);
  }

  boolean isRemoved() {
    return isRemoved;
  }

  void remove() {
    isRemoved = true;
    detachReplica();
  }

  /** Reports the position to the leader, and returns whether later requests need not repeat it. */
  boolean recordProgress(Replicas replicas, long brokerEpoch) {
    isProgressStale = false;
    try {
      return attachReplica(replicas)
          .getReads()
          .recordFollowerFetch(followerId, brokerEpoch, position, reportedHighWatermark);
    } catch (ApiException e) {
      // The response carries the error, which planRead finds again.
      return false;
    }
  }

  /** Whether the last plan had an error that the response omits. */
  boolean isErrorWithheld() {
    return isErrorWithheld;
  }

  /** Returns when the withheld error is due, or {@link Long#MAX_VALUE} if there is none. */
  long getWithholdingEndMs() {
    return isErrorWithheld ? refusedSinceMs + MAX_WITHHOLDING_MS : Long.MAX_VALUE;
  }

  /**
   * Returns what a response would say about this partition now, or null if nothing changed.
   *
   * @param canWithhold whether to omit an error that ends once both brokers have the same metadata.
   *     A follower that gets it needs two more round trips to leave and rejoin the session
   */
  @Nullable ReadPlan planRead(
      Replicas replicas, FetchOrigin fetcher, FetchRequest request, boolean canWithhold) {
    ReadPlan plan = createPlan(replicas, fetcher, request);
    if (plan == null || !canWithhold || !METADATA_ERRORS.contains(plan.bounds().error())) {
      refusedSinceMs = NOT_REFUSED;
      isErrorWithheld = false;
      return plan;
    }
    long nowMs = replicas.getBroker().getScheduler().getNowMs();
    refusedSinceMs = Math.min(refusedSinceMs, nowMs);
    isErrorWithheld = nowMs - refusedSinceMs < MAX_WITHHOLDING_MS;
    return isErrorWithheld
        ? new ReadPlan(key, null, position, plan.bounds(), false, false, null)
        : plan;
  }

  private @Nullable ReadPlan createPlan(
      Replicas replicas, FetchOrigin fetcher, FetchRequest request) {
    try {
      // A denial comes before any error that would show whether the topic exists.
      if (followerId < 0
          && !fetcher
              .caller()
              .authorize(AclOperation.READ, ResourceType.TOPIC, getTopicName(replicas))) {
        throw new ApiException(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
      }
      PartitionReplica current = attachReplica(replicas);
      boolean acceptsFollower = replicas.getBroker().getFollowerReads().appliesTo(request);
      ReadBounds bounds =
          followerId < 0
              ? current
                  .getReads()
                  .startConsumerRead(position, request.isolationLevel() != 0, acceptsFollower)
              : current.getReads().startRead(followerId, position);
      if (bounds.error() == ErrorCode.OFFSET_NOT_AVAILABLE) {
        // The end can stay unknown for long, and kafkajs discards a whole response with an error.
        // The response that opens a session must list every partition.
        if (request.sessionEpoch() != 0 && request.maxWaitMs() > 0) {
          return null;
        }
        bounds = ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER);
      }
      boolean isRemote =
          followerId < 0
              && position.fetchOffset()
                  < Math.min(bounds.maxOffset(), current.getLog().getStartOffset());
      if (acceptsFollower && !bounds.isRefusal() && !isRemote) {
        int preferredId =
            current
                .getReads()
                .findPreferredReplica(
                    request.rackId(), fetcher.listenerName(), position.fetchOffset());
        if (preferredId >= 0
            && fetcher
                .confirmations()
                .getRedirects()
                .allowsRedirect(current.getId(), position.fetchOffset())) {
          return new ReadPlan(key, current, position, bounds, true, true, null, preferredId, null);
        }
      }
      if (bounds.error() != ErrorCode.NONE) {
        // The replica may have been closed, and another one may replace it.
        detachReplica();
      }
      boolean hasNewStart = bounds.startOffset() != reportedStartOffset;
      boolean hasNewHighWatermark = bounds.highWatermark() != reportedHighWatermark;
      boolean mustReport = bounds.isRefusal() || hasNewStart || hasNewHighWatermark;
      // DeleteRecords, and Produce at the minimum ISR size, wait until the followers know these.
      boolean isUrgent =
          bounds.isRefusal()
              || (followerId >= 0
                  && ((hasNewStart && bounds.startOffset() > position.logStartOffset())
                      || (hasNewHighWatermark && current.isHighWatermarkUrgent())));
      if (!mustReport && bounds.maxOffset() <= position.fetchOffset()) {
        return null;
      }
      LocalBroker broker = replicas.getBroker();
      if (isRemote) {
        return loadRemoteRange(
            new ReadPlan(key, current, position, bounds, mustReport, isUrgent, null),
            broker.requireRemoteLogs(),
            request);
      }
      return new ReadPlan(
          key,
          current,
          position,
          bounds,
          mustReport,
          isUrgent,
          findThrottle(broker, current, bounds, request));
    } catch (ApiException e) {
      return ReadPlan.ofRefusal(key, position, ReadBounds.ofError(e.error()));
    }
  }

  /** An operator's throttle replaces the pacing, which applies only to a follower's catch-up. */
  private @Nullable Throttle findThrottle(
      LocalBroker broker, PartitionReplica current, ReadBounds bounds, FetchRequest request) {
    if (followerId < 0) {
      return null;
    }
    if (current.getPolicy().leaderThrottled().test(key.index)
        && !broker.isInIsr(current.getId(), followerId)) {
      return broker
          .getLeaderThrottle()
          .selectPriority(broker.isAddingReplica(current.getId(), followerId));
    }
    // No acknowledgement waits for a follower below the high watermark.
    return request.sessionEpoch() == FetchHandler.FINAL_EPOCH
            && position.fetchOffset() < bounds.highWatermark()
            && broker.isAddedByBalancer(current.getId(), followerId)
        ? broker.getCopyPacer().requestCopy()
        : null;
  }

  /**
   * Adds the records to {@code plan} if they are cached. Otherwise their arrival resumes the poll.
   */
  private ReadPlan loadRemoteRange(ReadPlan plan, RemoteLogs remoteLogs, FetchRequest request) {
    if (hasStoreFailed) {
      hasStoreFailed = false;
      throw new ApiException(ErrorCode.KAFKA_STORAGE_ERROR);
    }
    Throttle throttle = remoteLogs.getFetchThrottle();
    if (isAwaitingStore || throttle.getDelayMs() > 0) {
      return plan.withRemoteRange(RemoteLogs.Range.EMPTY, throttle);
    }
    CompletableFuture<RemoteLogs.Range> range =
        remoteLogs.loadRange(
            requireNonNull(plan.replica()).getLog(),
            position.fetchOffset(),
            plan.bounds().maxOffset(),
            position.partitionMaxBytes(),
            request.isolationLevel() != 0);
    if (!range.isDone()) {
      isAwaitingStore = true;
      Futures.handleResult(
          range,
          (_, failure) -> {
            hasStoreFailed = failure != null;
            isAwaitingStore = false;
            changes.add(this, true);
          });
      return plan.withRemoteRange(RemoteLogs.Range.EMPTY, throttle);
    }
    if (range.isCompletedExceptionally()) {
      throw new ApiException(ErrorCode.KAFKA_STORAGE_ERROR);
    }
    return plan.withRemoteRange(range.join(), throttle);
  }

  void markReported(ReadBounds bounds) {
    if (isErrorWithheld) {
      return;
    }
    // A follower ignores the high watermark that comes with a divergence.
    reportedHighWatermark = bounds.isRefusal() ? -1 : bounds.highWatermark();
    reportedStartOffset = bounds.startOffset();
  }

  private String getTopicName(Replicas replicas) {
    if (key.topicId.equals(Uuid.ZERO)) {
      return key.topic;
    }
    return replica != null ? replica.getTopic() : requireTopic(replicas).name();
  }

  private Topic requireTopic(Replicas replicas) {
    Topic topic = replicas.findTopic(key.topic, key.topicId);
    if (topic == null) {
      throw new ApiException(
          key.topicId.equals(Uuid.ZERO)
              ? ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
              : ErrorCode.UNKNOWN_TOPIC_ID);
    }
    return topic;
  }

  private PartitionReplica attachReplica(Replicas replicas) {
    if (replica == null) {
      replica = replicas.require(requireTopic(replicas), key.index);
      replica.addWatcher(this);
    }
    return replica;
  }

  private void detachReplica() {
    if (replica != null) {
      replica.removeWatcher(this);
      replica = null;
    }
  }
}
