package io.towline.broker.partition.leader;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.AppendRequest;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.LogBounds;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.ReplicaWaiters;
import io.towline.broker.partition.ReplicaWatcher;
import io.towline.broker.partition.leader.LeadershipClaim.Verdict;
import io.towline.broker.producer.AppendResult;
import io.towline.broker.producer.BatchComparison;
import io.towline.broker.producer.ProducerStates;
import io.towline.broker.producer.RetryClassifier;
import io.towline.metadata.Partition;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.Batches;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.WriteMode;
import io.towline.storage.segment.FillerSegments;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link PartitionReplica} does during one epoch as the leader: it appends, records its
 * followers' progress, advances the high watermark and acknowledges. The replica's lock guards it.
 */
public final class LeaderRole {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderRole.class);

  private final PartitionReplica replica;
  private final LocalBroker broker;
  private final ReplicaWaiters waiters;
  private final int leaderEpoch;
  private final long electionTimeMs;
  private final Leadership leadership;

  /** The producers to whose open transaction this leader has added the partition. */
  private final LongSet addedProducerIds = new LongOpenHashSet(0);

  public LeaderRole(PartitionReplica replica, LocalBroker broker, ReplicaWaiters waiters) {
    this.replica = replica;
    this.broker = broker;
    this.waiters = waiters;
    leaderEpoch = replica.getLeaderEpoch();
    electionTimeMs = broker.getScheduler().getNowMs();
    leadership = new Leadership(broker, leaderEpoch, getLog().getEndOffset());
    getLog().prepareAppends(WriteMode.CACHED, 0);
  }

  public Leadership getLeadership() {
    return leadership;
  }

  public boolean isUnconfirmed() {
    return leadership.isUnconfirmed;
  }

  public boolean isBelowMinIsr() {
    return leadership.getIsrSize() < replica.getMinIsrSize();
  }

  public void applyMetadata(Partition state) {
    leadership.applyMetadata(state);
    replica.sendProposal(leadership.proposeHandover());
    replica.notifyWatchers(ReplicaWatcher.Change.STATE);
    advanceHighWatermark();
  }

  public LeaderView getView() {
    long highWatermark = getLog().getHighWatermark();
    long startOffset = getLog().getStartOffset();
    return new LeaderView(
        getLog(),
        leaderEpoch,
        highWatermark,
        replica.getReplicaLog().getLastStableOffset(),
        isHighWatermarkCurrent(),
        getProducers().getTransactions().advanceFirstUnstableOffset(highWatermark) >= startOffset
            || (replica.getDurableStartOffset() >= startOffset
                && leadership.isStartOffsetReplicated(startOffset, replica.getMinIsrSize())));
  }

  /** See {@link PartitionReplica#startVerification}. */
  public @Nullable VerificationGuard startVerification(
      long producerId, short producerEpoch, boolean addsPartition) {
    requireClusterContact(/* waitsForReplicas= */ true);
    if (getProducers().hasOpenTransaction(producerId, producerEpoch)) {
      // When transaction.version rises to 2, the open transaction can be the previous one of this
      // epoch. No AddPartitionsToTxn of the client has then waited for its marker.
      return !addsPartition || addedProducerIds.contains(producerId)
          ? null
          : new VerificationGuard(
              leaderEpoch, getLog().getEndOffset(), addsPartition, /* opensTransaction= */ false);
    }
    long sizeBytes = getProducers().recountTransactionBytes();
    if (sizeBytes > broker.getMaxTransactionBytes()) {
      // Clients retry this error with the same sequence.
      throw new ApiException(
          ErrorCode.NOT_ENOUGH_REPLICAS,
          "%s accepts no new transaction: its open and aborted ones take %d bytes, above the limit of %d. Raise the heap or lower the retention"
              .formatted(replica, sizeBytes, broker.getMaxTransactionBytes()));
    }
    return new VerificationGuard(
        leaderEpoch, getLog().getEndOffset(), addsPartition, /* opensTransaction= */ true);
  }

  /** See {@link PartitionReplica#append}. */
  public AppendResult append(
      RecordBatch batch, AppendRequest request, @Nullable VerificationGuard guard) {
    if (request.expectedLeaderEpoch() == PartitionReplica.ANY_EPOCH) {
      requireClusterContact(request.waitsForReplicas());
    }
    requireMinIsr(request);
    if (batch.producerId() >= 0 && request.expectedLeaderEpoch() == PartitionReplica.ANY_EPOCH) {
      replica.getStateTransfer().requireMergedSources();
    }
    long nowMs = broker.getScheduler().getNowMs();
    ProducerStates producers = getProducers();
    AppendResult result = null;
    // The group coordinator resends no batch, and starts each at sequence 0, as stock does.
    if (!batch.isTransactional() || !replica.getTopic().equals(TopicNames.CONSUMER_OFFSETS)) {
      producers.requireKnownSequences(batch, getLog(), broker.getDiskExecutor());
      RetryClassifier.Decision decision = classifyBatch(batch, request);
      if (decision instanceof RetryClassifier.Reject(ErrorCode error, String message)) {
        throw new ApiException(error, message);
      }
      result = decision instanceof RetryClassifier.Duplicate(AppendResult stored) ? stored : null;
    }
    if (result == null) {
      validateTransaction(batch, guard);
      if (producers.lacksPredecessor(batch)) {
        // On a re-created topic, that client has no earlier batch in flight unless sends overlap.
        long causeTimeMs =
            leaderEpoch == 0 && request.client().losesRecordsInRetries()
                ? Long.MIN_VALUE
                : electionTimeMs;
        broker
            .getDeferredBatches()
            .requireResolvedPredecessors(
                replica.getId(), batch, causeTimeMs, request.timeoutMs(), nowMs);
      }
      result = writeBatch(batch, nowMs);
      if (guard != null && guard.addsPartition()) {
        addedProducerIds.add(batch.producerId());
      }
    }
    // A retry waits for the log end too, which keeps the waiters in order of offset.
    acknowledgeAtLogEnd(request, nowMs);
    return result;
  }

  /** See {@link PartitionReplica#confirmRetry}. */
  public @Nullable AppendResult confirmRetry(RecordBatch received, AppendRequest request) {
    if (received.baseSequence() < 0
        || received.isControl()
        || !(classifyBatch(received, request)
            instanceof RetryClassifier.Duplicate(AppendResult stored))) {
      return null;
    }
    requireMinIsr(request);
    acknowledgeAtLogEnd(request, broker.getScheduler().getNowMs());
    return stored;
  }

  private RetryClassifier.Decision classifyBatch(RecordBatch batch, AppendRequest request) {
    RetryClassifier.Decision decision =
        new RetryClassifier(getProducers(), batch, request.client(), request.comparison())
            .classifyBatch();
    if (decision instanceof RetryClassifier.CompareStored(long offset)) {
      throw new BatchComparison.RequiredException(offset);
    }
    return decision;
  }

  /** See {@link PartitionReplica#appendMarker}. */
  public AppendResult appendMarker(WriteTxnMarkersRequest.Marker marker, AppendRequest request) {
    requireMinIsr(request);
    long nowMs = broker.getScheduler().getNowMs();
    replica.getStateTransfer().requireMergedSources();
    getProducers().validateMarker(marker);
    RecordBatch batch =
        new TransactionMarker(marker.transactionResult(), marker.coordinatorEpoch())
            .buildBatch(
                marker.producerId(),
                marker.producerEpoch(),
                broker.getScheduler().getWallClockMs());
    boolean isFirstOfEpoch = !getProducers().mayHaveEndedSince(batch, 0);
    AppendResult result = writeBatch(batch, nowMs);
    addedProducerIds.remove(marker.producerId());
    if (marker.endsEarlierEpoch() && isFirstOfEpoch) {
      // The next transaction's verification usually overlaps this marker, and need not be repeated.
      requireNonNull(getProducers().findEntry(marker.producerId())).attributeMarkerToEarlierEpoch();
    }
    acknowledgeAtLogEnd(request, nowMs);
    return result;
  }

  /** See {@link PartitionReplica#startRead}. */
  public ReadBounds startRead(int followerId, FetchRequest.Partition position) {
    FollowerProgress follower = leadership.findFollower(followerId);
    if (follower == null) {
      // The follower has seen a reassignment that this broker has not.
      return ReadBounds.ofError(ErrorCode.UNKNOWN_LEADER_EPOCH);
    }
    follower.recordRead(position, leaderEpoch, getLog().getHighWatermark());
    return LogBounds.computeReadBounds(
        replica.getReplicaLog(), position, leaderEpoch, /* isFollower= */ true);
  }

  /** See {@link PartitionReplica#requiresNewCopy}. */
  public boolean requiresNewCopy(int followerId, long fetchOffset, Records records) {
    FollowerProgress follower = findUnelectableFollower(followerId);
    // Stock keeps an open transaction when its start offset advances, but not when it truncates.
    if (follower != null
        && fetchOffset == getLog().getStartOffset()
        && !follower.copy.hasStartedIn(leaderEpoch)
        && mayStartWithLostMarkers(records)) {
      LOG.info(
          "Stock broker {} must copy {} again: it ends at start offset {}, and may have missed a lost transaction marker",
          followerId,
          replica,
          fetchOffset);
      return true;
    }
    requireNoLostMarkers(followerId, fetchOffset, records);
    if (follower == null) {
      return false;
    }
    long offset = fetchOffset;
    for (ByteBuffer bytes : Batches.listBuffers(records)) {
      for (RecordBatch batch : RecordBatch.split(bytes)) {
        // Without compaction, the tombstones in a filler's gap have no effect.
        if (FillerSegments.hasGap(offset, batch)
            && (getLog().getPolicy().compacts() || !FillerSegments.isFiller(batch))
            && !follower.copy.allowsGap(offset, leaderEpoch, getLog().getHighWatermark())) {
          requireNoLostRecords(follower, getLog().getStartOffset(), fetchOffset);
          LOG.info(
              "Stock broker {} must copy {} again: records after offset {} are compacted, and may have included tombstones",
              followerId,
              replica,
              offset);
          return true;
        }
        offset = batch.endOffset();
      }
    }
    return false;
  }

  /** See {@link PartitionReplica#mayTruncateFollower}. */
  public boolean mayTruncateFollower(int followerId, long fetchOffset) {
    FollowerProgress follower = findUnelectableFollower(followerId);
    return follower != null
        && !follower.copy.allowsGap(fetchOffset, leaderEpoch, getLog().getHighWatermark());
  }

  /** An electable replica has every record that compaction can remove, and must keep them. */
  private @Nullable FollowerProgress findUnelectableFollower(int followerId) {
    return leadership.isInIsr(followerId)
            || leadership.listPossibleSuccessors(/* isAnyElectable= */ false).contains(followerId)
        ? null
        : leadership.findFollower(followerId);
  }

  /**
   * Throws if a stock follower may end inside a lost segment with transaction markers. It would
   * miss some of them if it continued, and a truncation may delete the only copy of its records.
   */
  private void requireNoLostMarkers(int followerId, long fetchOffset, Records records) {
    FollowerProgress follower = leadership.findFollower(followerId);
    if (follower == null || fetchOffset >= follower.firstSentOffset) {
      return;
    }
    if (fetchOffset > getLog().getStartOffset() && mayStartWithLostMarkers(records)) {
      requireNoLostRecords(follower, fetchOffset - 1, fetchOffset);
    }
    follower.firstSentOffset = fetchOffset;
  }

  private boolean mayStartWithLostMarkers(Records records) {
    return FillerSegments.replacesLostRecords(
            RecordBatch.wrap(Batches.listBuffers(records).getFirst()))
        && broker.getImage().getTopic(TopicNames.TRANSACTION_STATE) != null;
  }

  /**
   * Throws unless {@code follower} is known to have no record from {@code startOffset} on that this
   * log has lost.
   */
  private void requireNoLostRecords(FollowerProgress follower, long startOffset, long fetchOffset) {
    LostRecordScan scan = follower.lostRecordScan;
    if (scan == null || !scan.isValidFor(getLog(), startOffset, fetchOffset)) {
      scan =
          new LostRecordScan(
              getLog(), follower.brokerId, startOffset, fetchOffset, broker.getDiskExecutor());
      follower.lostRecordScan = scan;
      scan.start();
    }
    if (!scan.permitsNewCopy()) {
      // Stock repeats its fetch after replica.fetch.backoff.ms.
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  /** See {@link PartitionReplica#startConsumerRead}. */
  public ReadBounds startConsumerRead(FetchRequest.Partition position, boolean readsCommitted) {
    leadership.hasServedConsumer = true;
    ReadBounds bounds =
        LogBounds.computeReadBounds(
                replica.getReplicaLog(), position, leaderEpoch, /* isFollower= */ false)
            .applyIsolation(readsCommitted);
    if (position.fetchOffset() < bounds.maxOffset()) {
      return bounds;
    }
    if (leadership.isUnconfirmed) {
      // A successor may have further records.
      return ReadBounds.ofError(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
    // A predecessor may have acknowledged records above the high watermark.
    return bounds.isRefusal() || isHighWatermarkCurrent()
        ? bounds
        : ReadBounds.ofError(ErrorCode.OFFSET_NOT_AVAILABLE);
  }

  /** Records a fetch for which {@link #startRead} gives no refusal. */
  public boolean recordFollowerFetch(
      int followerId, long brokerEpoch, FetchRequest.Partition position, long knownHighWatermark) {
    FollowerProgress follower = requireNonNull(leadership.findFollower(followerId));
    if ((brokerEpoch != FollowerProgress.UNKNOWN && brokerEpoch < follower.brokerEpoch)
        || broker.isReplacedEpoch(followerId, brokerEpoch)) {
      // A request of an earlier incarnation says nothing about the current one's disk.
      return false;
    }
    long nowMs = broker.getScheduler().getNowMs();
    follower.setBrokerEpoch(brokerEpoch);
    follower.startOffset = position.logStartOffset();
    follower.highWatermark = knownHighWatermark;
    follower.recordFetch(position.fetchOffset(), getLog().getEndOffset(), nowMs);
    boolean isInIsr = leadership.isInIsr(followerId);
    if (!isInIsr) {
      replica.sendProposal(
          leadership.proposeExpansion(
              follower,
              getLog().getStartOffset(),
              getLog().getHighWatermark(),
              replica.getMinIsrSize(),
              nowMs));
    }
    replica.sendProposal(leadership.proposeHandover());
    advanceHighWatermark();
    return isInIsr;
  }

  public void reviewIsr() {
    IsrProposal proposal =
        leadership.proposeShrink(getLog().getEndOffset(), broker.getScheduler().getNowMs());
    if (proposal != null) {
      LOG.info(
          "Shrinking the ISR of {} to {}: the others lag by over {} ms",
          replica,
          proposal.members(),
          broker.getMaxLagMs());
    }
    replica.sendProposal(proposal);
    replica.sendProposal(leadership.proposeHandover());
    replica.sendProposal(leadership.proposeEpochBump());
    advanceHighWatermark();
  }

  /** Proposes to remove slow followers. */
  public void reviewLatency() {
    long nowMs = broker.getScheduler().getNowMs();
    leadership.checkLocalDisk(nowMs);
    replica.sendProposal(leadership.proposeExclusion(replica.getMinIsrSize(), nowMs));
    advanceHighWatermark();
  }

  public void completeProposal(AlterPartitionResponse.Partition result) {
    replica.sendProposal(leadership.completeProposal(result));
    advanceHighWatermark();
  }

  /** See {@link PartitionReplica#deleteRecords}. */
  public long deleteRecords(long offset) {
    LeaderView view = getView();
    long highWatermark = view.highWatermark();
    long startOffset = offset == -1 ? highWatermark : offset;
    if (!replica.getPolicy().logPolicy().deletes()) {
      throw new ApiException(ErrorCode.POLICY_VIOLATION);
    }
    if ((offset == -1 || offset > highWatermark) && !view.isHighWatermarkCurrent()) {
      throw new ApiException(ErrorCode.LEADER_NOT_AVAILABLE);
    }
    if (startOffset < 0 || startOffset > highWatermark) {
      throw new ApiException(ErrorCode.OFFSET_OUT_OF_RANGE);
    }
    replica.getReplicaLog().advanceStartOffset(startOffset, broker.getDiskExecutor());
    replica.notifyWatchers(ReplicaWatcher.Change.STATE);
    return startOffset;
  }

  public LeadershipClaim createClaim() {
    // Below the minimum ISR, a log comparison can elect a replica that is not listed as eligible.
    boolean isAnyElectable = replica.getPolicy().allowsUncleanElection() || isBelowMinIsr();
    return new LeadershipClaim(
        replica, leaderEpoch, leadership.listPossibleSuccessors(isAnyElectable));
  }

  public void recordConfirmation(Verdict verdict, Set<Integer> missingFollowerIds) {
    boolean isConfirmed = verdict == Verdict.SUPPORTED;
    leadership.isUnconfirmedByIsr =
        verdict == Verdict.REFUTED
            || (!isConfirmed && missingFollowerIds.stream().anyMatch(leadership::mayBeInIsr));
    if (leadership.isUnconfirmed == isConfirmed) {
      leadership.isUnconfirmed = !isConfirmed;
      replica.notifyWatchers(ReplicaWatcher.Change.STATE);
    }
  }

  public void handleDurableOffset() {
    leadership.recordDurableOffset(getLog().getDurableEndOffset());
    completeDurableWaiters();
    advanceHighWatermark();
  }

  public void advanceHighWatermark() {
    replica.setAtMinIsr(leadership.getIsrSize() <= replica.getMinIsrSize());
    long offset = leadership.getReplicatedOffset(getLog().getDurableEndOffset());
    // Below the minimum the controller keeps former members electable, which is safe only if they
    // still have everything below the high watermark.
    if (!isBelowMinIsr() && offset > getLog().getHighWatermark()) {
      getLog().setHighWatermark(offset);
      replica.notifyWatchers(
          replica.isHighWatermarkUrgent()
              ? ReplicaWatcher.Change.COMMITTED_URGENTLY
              : ReplicaWatcher.Change.COMMITTED);
    }
    waiters.completeCommitted(getAcknowledgeableOffset());
    completeDurableWaiters();
  }

  /** Whether clients depend on a periodic confirmation to leave this leader once it is deposed. */
  public boolean needsConfirmation() {
    return leadership.hasServedConsumer
        || leadership.isUnconfirmed
        || (leadership.hasServedProducer && !hasLease());
  }

  /** A producer refreshes its metadata for this error, but not for a timeout. */
  private void requireClusterContact(boolean waitsForReplicas) {
    leadership.hasServedProducer = true;
    if (isIsolated(waitsForReplicas)) {
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
  }

  /**
   * Whether clients must look for a successor. A silent replica outside the ISR is no reason to
   * refuse a write that can otherwise succeed. A refusal makes kafkajs lose records, so an exempt
   * broker waits for its fence.
   */
  public boolean isIsolated(boolean waitsForReplicas) {
    boolean isRefused =
        (waitsForReplicas && isBelowMinIsr())
            ? leadership.isUnconfirmed
            : leadership.isUnconfirmedByIsr;
    return isRefused
        && !hasLease()
        && !broker.getLease().isExemptWithinSession(broker.getScheduler().getNowMs());
  }

  private boolean hasLease() {
    return broker.getLease().isValid(broker.getScheduler().getNowMs());
  }

  private boolean isHighWatermarkCurrent() {
    return getLog().getHighWatermark() >= leadership.getEpochStartOffset();
  }

  private void requireMinIsr(AppendRequest request) {
    if (request.waitsForReplicas() && isBelowMinIsr()) {
      throw new ApiException(
          ErrorCode.NOT_ENOUGH_REPLICAS,
          "%s has %d in-sync replicas, fewer than min.insync.replicas=%d"
              .formatted(replica, leadership.getIsrSize(), replica.getMinIsrSize()));
    }
  }

  /**
   * A batch that opened a transaction after that transaction's marker would keep it open forever.
   */
  private void validateTransaction(RecordBatch batch, @Nullable VerificationGuard guard) {
    ProducerStates producers = getProducers();
    if (!batch.isTransactional()) {
      if (producers.getTransactions().findOpen(batch.producerId()) != null) {
        throw new ApiException(
            ErrorCode.INVALID_TXN_STATE,
            "Producer %d has an open transaction, but the batch is not transactional"
                .formatted(batch.producerId()));
      }
    } else if (!producers.hasOpenTransaction(batch.producerId(), batch.producerEpoch())
        && (guard == null
            || guard.leaderEpoch() != leaderEpoch
            || producers.mayHaveEndedSince(batch, guard.endOffset()))) {
      throw new ApiException(
          ErrorCode.CONCURRENT_TRANSACTIONS,
          "The transaction of producer %d may have ended since its verification"
              .formatted(batch.producerId()));
    }
  }

  private AppendResult writeBatch(RecordBatch batch, long nowMs) {
    var result = new AppendResult(getLog().getEndOffset(), batch.maxTimestamp());
    batch.setBaseOffset(result.baseOffset());
    batch.setLeaderEpoch(leaderEpoch);
    replica
        .getReplicaLog()
        .append(batch, getLog().getHighWatermark(), broker.getScheduler().getWallClockMs());
    leadership.recordAppend(result.baseOffset(), nowMs);
    replica.scheduleLatencyReview();
    replica.notifyWatchers(ReplicaWatcher.Change.APPENDED);
    return result;
  }

  private void acknowledgeAtLogEnd(AppendRequest request, long nowMs) {
    waiters.addAppend(request, getLog().getEndOffset(), broker.getScheduler(), nowMs);
    if (request.waitsForReplicas()) {
      waiters.completeCommitted(getAcknowledgeableOffset());
    } else {
      completeDurableWaiters();
    }
  }

  public boolean hasIsrMemberBelow(long endOffset) {
    return leadership.hasIsrMemberBelow(endOffset);
  }

  private ProducerStates getProducers() {
    return replica.getReplicaLog().getProducers();
  }

  private void completeDurableWaiters() {
    long offset =
        leadership.getLeaderAcknowledgeableOffset(
            getLog().getDurableEndOffset(), getLog().getHighWatermark(), replica.getMinIsrSize());
    if (waiters.completeDurable(offset)) {
      leadership.recordLeaderAcknowledgement(offset);
      replica.recordBacklogEnd(offset);
    }
  }

  /**
   * If this leader fails at the minimum ISR size, its successor cannot advance the high watermark.
   * A record stays fetchable then only if the followers knew that it was committed.
   */
  private long getAcknowledgeableOffset() {
    long highWatermark = getLog().getHighWatermark();
    return replica.isAtMinIsr() ? leadership.getConfirmedOffset(highWatermark) : highWatermark;
  }

  /** A move to another directory replaces the log within an epoch. */
  private PartitionLog getLog() {
    return replica.getLog();
  }
}
