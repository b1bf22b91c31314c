package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.towline.broker.partition.BatchChecksummer;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReplicaCleanupGuard;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.TieredPolicy;
import io.towline.broker.partition.TopicPolicy;
import io.towline.metadata.Partition;
import io.towline.network.Futures;
import io.towline.storage.compaction.CleanupGuard;
import io.towline.storage.compaction.Retention;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.remote.RemoteSegment;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a tiered log's total limits to its remote prefix, and its local limits to its segments.
 * Thread-safe.
 */
final class TieredRetention {
  private static final Logger LOG = LoggerFactory.getLogger(TieredRetention.class);

  private final LocalBroker broker;
  private final CleanupGuard guard;
  private final LeaderRequests requests;
  private final MetadataTopic metadata;
  private final RemoteProducers producers;
  private final Executor diskExecutor;

  TieredRetention(
      Replicas replicas,
      LeaderRequests requests,
      MetadataTopic metadata,
      RemoteProducers producers,
      Executor diskExecutor) {
    broker = replicas.getBroker();
    guard = new ReplicaCleanupGuard(replicas);
    this.requests = requests;
    this.metadata = metadata;
    this.producers = producers;
    this.diskExecutor = diskExecutor;
  }

  /**
   * Raises a leader's start offset. Once no remote prefix is left, the store's own retention
   * continues.
   */
  void expireRemotePrefix(PartitionReplica replica, SegmentCatalog catalog) {
    PartitionLog log = replica.getLog();
    TopicPolicy policy = replica.getPolicy();
    long localStartOffset = log.getStartOffset();
    RemoteView view = RemoteView.of(catalog, log);
    if (!replica.isLeader()
        || view.startOffset() >= localStartOffset
        || !guard.allowsCleanup(log)) {
      return;
    }
    long offset =
        policy.tiered().deletesRemoteRecords()
            ? localStartOffset
            : Math.min(
                localStartOffset, findExpiredEnd(view, log, policy.logPolicy(), localStartOffset));
    if (offset > view.startOffset()) {
      Futures.handleResult(
          guard.confirmPolicies(),
          (isCurrent, _) -> {
            if (Boolean.TRUE.equals(isCurrent)
                && replica.getPolicy().tiered().equals(policy.tiered())) {
              guard.expireRecords(log, policy.logPolicy(), offset);
            }
          });
    }
  }

  /**
   * Raises the start offset of a leader whose topic has left tiered storage to the latest local
   * start among its replicas, and returns whether it was there already. Without the remote records,
   * the election of that replica would otherwise raise it at any later time.
   */
  CompletableFuture<Boolean> alignStartOffset(PartitionReplica replica, SegmentCatalog catalog) {
    PartitionLog log = replica.getLog();
    LogPolicy policy = replica.getPolicy().logPolicy();
    PartitionId id = replica.getId();
    Partition state = broker.getImage().getPartition(id.topicId(), id.index());
    if (state == null) {
      return completedFuture(false);
    }
    // A replica deletes no local record that the store lacks.
    long maxOffset =
        catalog.listSegments().stream().mapToLong(RemoteSegment::endOffset).max().orElse(0);
    if (maxOffset <= log.getStartOffset()) {
      return completedFuture(true);
    }
    return Arrays.stream(state.replicas())
        .filter(brokerId -> brokerId != broker.getId())
        .mapToObj(brokerId -> new LeaderRequests.Target(replica.getTopic(), id, brokerId, -1))
        .map(target ->
            broker.isStockBroker(target.leaderId())
                ? requests.findStockLocalStart(target, log.getStartOffset(), maxOffset)
                : requests.findLocalStart(target))
        .reduce(completedFuture(0L), (first, second) -> first.thenCombine(second, Math::max))
        .thenApply(latestOffset -> {
          long offset = Math.min(latestOffset, maxOffset);
          if (offset <= log.getStartOffset()) {
            return true;
          }
          if (replica.getPolicy().tiered().deletesRemoteRecords()) {
            guard.expireRecords(log, policy, offset);
          }
          return false;
        });
  }

  /** Deletes the local segments that have expired and that the store has, in any role. */
  CompletableFuture<Void> deleteLocalCopies(PartitionReplica replica, SegmentCatalog catalog) {
    PartitionLog log = replica.getLog();
    TieredPolicy policy = replica.getPolicy().tiered();
    if (!policy.copies()
        || !guard.allowsCleanup(log)
        || log.getOrigin() == LogOrigin.MISSING_SEGMENTS) {
      return completedFuture(null);
    }
    var expiryClock =
        guard.createExpiryClock(broker.getScheduler().getWallClockMs(), policy.localRetentionMs());
    return AsyncLoop.submitCall(
            () ->
                Retention.findExpiredEnd(
                    log, policy.localRetentionMs(), policy.localRetentionBytes(), expiryClock),
            diskExecutor)
        .thenCompose(expiredOffset -> {
          synchronized (log) {
            // Only a sealed segment is uploaded.
            if (expiredOffset > log.getStartOffset() && expiredOffset == log.getEndOffset()) {
              log.roll();
            }
          }
          if (findBoundary(catalog, log, expiredOffset) <= log.getStartOffset()) {
            return completedFuture(null);
          }
          // Both must be current, since another broker deletes the copies once tiered storage is
          // off.
          return guard
              .confirmPolicies()
              .thenCompose(isCurrent ->
                  isCurrent
                      ? metadata
                          .readCatalog(replica.getId())
                          .thenCompose(
                              current -> deleteBelow(replica, log, policy, current, expiredOffset))
                      : completedFuture(null));
        });
  }

  private CompletableFuture<Void> deleteBelow(
      PartitionReplica replica,
      PartitionLog log,
      TieredPolicy policy,
      SegmentCatalog catalog,
      long expiredOffset) {
    long changeCount = PreparedUpload.countChanges(log);
    long offset = findBoundary(catalog, log, expiredOffset);
    if (offset <= log.getStartOffset()) {
      return completedFuture(null);
    }
    return CompletableFuture.runAsync(
            () -> BatchChecksummer.addChecksums(replica, offset), diskExecutor)
        .thenCompose(_ -> producers.readOpenTransactions(RemoteView.of(catalog, log), offset))
        .thenAccept(open -> {
          synchronized (replica) {
            if (guard.allowsCleanup(log)
                && !broker.isStopping()
                && replica.getPolicy().tiered().equals(policy)
                && PreparedUpload.countChanges(log) == changeCount
                && offset > log.getStartOffset()
                && offset <= log.getHighWatermark()) {
              LOG.info(
                  "Local retention deletes offsets {} to {} of {}, which the remote store has",
                  log.getStartOffset(),
                  offset,
                  log.getDirectory());
              replica
                  .getReplicaLog()
                  .deleteLocalRecords(
                      offset,
                      new RemotePrefix(
                          log.getLogStartOffset(), offset, log.getEpochHistory(), open));
            }
          }
        });
  }

  /**
   * Returns the greatest end of a remote segment, at most {@code maxOffset}, below which the store
   * has every local record.
   */
  private static long findBoundary(SegmentCatalog catalog, PartitionLog log, long maxOffset) {
    long startOffset = log.getStartOffset();
    return catalog.listSpans(startOffset, maxOffset, log.getEpochHistory()).stream()
        .filter(
            span -> span.endOffset() == span.segment().endOffset() && span.endOffset() <= maxOffset)
        .mapToLong(SegmentCatalog.Span::endOffset)
        .reduce(startOffset, Math::max);
  }

  private long findExpiredEnd(
      RemoteView view, PartitionLog log, LogPolicy policy, long localStartOffset) {
    long offset = view.catalog().skipDeletedCopies(view.startOffset(), view.history());
    if (!policy.deletes()) {
      return offset;
    }
    List<SegmentCatalog.Span> spans =
        view.catalog().listSpans(offset, localStartOffset, view.history());
    // Overlapping copies count once, in proportion to their offsets.
    var sizes = new long[spans.size()];
    for (int index = 0; index < sizes.length; index++) {
      RemoteSegment segment = spans.get(index).segment();
      long baseOffset = index == 0 ? segment.baseOffset() : spans.get(index - 1).endOffset();
      long endOffset = Math.min(spans.get(index).endOffset(), Retention.getFirstBaseOffset(log));
      sizes[index] =
          (long)
              ((double) segment.sizeBytes()
                  * Math.max(0, endOffset - baseOffset)
                  / (segment.endOffset() - segment.baseOffset()));
    }
    long remainingBytes = Arrays.stream(sizes).sum() + Retention.countCommittedBytes(log);
    var expiryClock =
        guard.createExpiryClock(broker.getScheduler().getWallClockMs(), policy.retentionMs());
    for (int index = 0; index < sizes.length; index++) {
      // Part of such a segment was counted with the local bytes.
      remainingBytes -=
          Math.max(
              sizes[index],
              spans.get(index).endOffset() > Retention.getFirstBaseOffset(log)
                  ? spans.get(index).segment().sizeBytes()
                  : 0);
      long timestampMs = spans.get(index).segment().maxTimestamp();
      if (!Retention.isExpired(
          policy.retentionMs(),
          policy.retentionBytes(),
          expiryClock.applyAsLong(timestampMs) - timestampMs,
          remainingBytes)) {
        break;
      }
      offset = spans.get(index).endOffset();
    }
    return offset;
  }
}
