package io.towline.broker.partition;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Completes a replica's producer state from the other Towline members of the ISR, and serves
 * theirs. Either side may lead or follow. Both logs must be prefixes of the leader's in one epoch,
 * so the state at the requester's high watermark is valid for both. Thread-safe, by the replica's
 * lock. See journal/decisions/replication/incomplete-producer-state.md.
 */
public final class ProducerStateTransfer {
  private final PartitionReplica replica;
  private final LocalBroker broker;

  /** By broker id, the offset at which its state was merged. */
  private final Map<Integer, Long> mergedOffsets = new HashMap<>();

  /** While this replica leads, the members that have been in the ISR since its election. */
  private int[] awaitedIds = BrokerIds.NONE;

  /** When this replica became the leader. A new epoch with the same leader does not count. */
  private long electionTimeMs;

  ProducerStateTransfer(PartitionReplica replica, LocalBroker broker) {
    this.replica = replica;
    this.broker = broker;
  }

  /** Returns the brokers that may have state which this replica lacks. */
  public List<Integer> listSourceIds() {
    synchronized (replica) {
      long missingEndOffset = getMissingEndOffset();
      if (missingEndOffset == 0 || !hasRole(replica.getLeaderEpoch())) {
        return List.of();
      }
      MetadataImage image = broker.getImage();
      Partition state = image.getPartition(replica.getId().topicId(), replica.getId().index());
      var sourceIds = new ArrayList<Integer>();
      for (int id : state == null || !state.hasLeader() ? BrokerIds.NONE : state.isr()) {
        Broker source = image.getBroker(id);
        if (id != broker.getId()
            && source != null
            && PeerCapabilities.getBrokerVersion(source).isAtLeast(PeerVersion.RELEASE_0_4)
            && mergedOffsets.getOrDefault(id, 0L) < missingEndOffset) {
          sourceIds.add(id);
        }
      }
      return sourceIds;
    }
  }

  /** Returns the request for a source's state, or null if the log must first advance. */
  public FetchRequest.@Nullable Partition createPosition() {
    synchronized (replica) {
      int epoch = replica.getLeaderEpoch();
      long startOffset = replica.getLog().getStartOffset();
      long offset = Math.max(startOffset, replica.getLog().getHighWatermark());
      // Each further gap of a running copy would need another transfer.
      boolean isPassingGaps =
          getMissingEndOffset() > startOffset && replica.getFetches().getFollowerLag() > 0;
      if (!matchesLeader(epoch) || offset < getMissingEndOffset() || isPassingGaps) {
        return null;
      }
      return new FetchRequestBuilder.Partition()
          .setPartition(replica.getId().index())
          .setCurrentLeaderEpoch(epoch)
          .setFetchOffset(offset)
          .setLogStartOffset(ReservedValues.PRODUCER_STATE_START_OFFSET)
          .build();
    }
  }

  /**
   * Merges the state in {@code batches}, with which broker {@code sourceId} has answered {@code
   * position}. Returns false if the log has changed in a way that needs another request.
   */
  public boolean mergeState(
      int sourceId, FetchRequest.Partition position, List<RecordBatch> batches) {
    synchronized (replica) {
      long offset = position.fetchOffset();
      if (!containsPosition(position) || offset < getMissingEndOffset()) {
        return false;
      }
      replica.getReplicaLog().mergeProducers(batches, offset);
      mergedOffsets.keySet().removeIf(id -> !broker.isInIsr(replica.getId(), id));
      mergedOffsets.put(sourceId, offset);
      return true;
    }
  }

  /** Handles a restart of the log, which has replaced the merged state. */
  public void clearSources() {
    mergedOffsets.clear();
  }

  /** Returns the bounds that send this replica's state at the offset of {@code position}. */
  ReadBounds computeBounds(FetchRequest.Partition position) {
    return containsPosition(position)
        ? ReadBounds.ofError(ErrorCode.OFFSET_OUT_OF_RANGE).withStartOffset(position.fetchOffset())
        : ReadBounds.ofError(ErrorCode.REPLICA_NOT_AVAILABLE);
  }

  /**
   * Handles a leader's new {@code isr}. Only the members since its election are awaited, because a
   * refusal without a change of the leader can make a client lose records.
   */
  void updateAwaitedSources(int[] isr, boolean wasLeader) {
    if (!wasLeader) {
      awaitedIds = getMissingEndOffset() == 0 ? BrokerIds.NONE : isr;
      electionTimeMs = broker.getScheduler().getNowMs();
    } else if (!BrokerIds.containsAll(isr, awaitedIds)) {
      awaitedIds = Arrays.stream(awaitedIds).filter(id -> BrokerIds.contains(isr, id)).toArray();
    }
  }

  /**
   * Throws a retriable {@link ApiException} while an awaited source has not answered this new
   * leader. One that stays in the ISR without answering stops writes for no longer than a failed
   * follower would.
   */
  public void requireMergedSources() {
    if (awaitedIds.length == 0
        || broker.getScheduler().getNowMs() - electionTimeMs > broker.getMaxLagMs()) {
      return;
    }
    List<Integer> sourceIds =
        listSourceIds().stream().filter(id -> BrokerIds.contains(awaitedIds, id)).toList();
    if (!sourceIds.isEmpty()) {
      throw new ApiException(
          ErrorCode.NOT_ENOUGH_REPLICAS,
          "%s is loading its producer state from brokers %s".formatted(replica, sourceIds));
    }
  }

  private boolean containsPosition(FetchRequest.Partition position) {
    return matchesLeader(position.currentLeaderEpoch())
        && position.fetchOffset() <= replica.getLog().getEndOffset();
  }

  private boolean matchesLeader(int epoch) {
    return hasRole(epoch) && (replica.isLeader() || replica.getFetches().matchesLeader());
  }

  private boolean hasRole(int epoch) {
    return replica.isLeaderIn(epoch) || replica.isFollowing(epoch);
  }

  private long getMissingEndOffset() {
    return replica.getReplicaLog().getProducers().getMissing().endOffset();
  }
}
