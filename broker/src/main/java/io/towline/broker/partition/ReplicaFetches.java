package io.towline.broker.partition;

import io.towline.broker.partition.follower.FetchOutcome;
import io.towline.broker.partition.follower.FollowerRole;
import io.towline.broker.producer.ProducerStates;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.PartitionLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Gives a fetcher the positions of one following {@link PartitionReplica}, and applies its leader's
 * responses. Thread-safe, by the replica's lock.
 */
public final class ReplicaFetches {
  private static final long START_OFFSET_POLL_INTERVAL_MS = 2;

  private final PartitionReplica replica;
  private final ReplicaState state;
  private final LocalBroker broker;
  private final FollowerRole follower;
  private final ReplicaWaiters waiters;

  ReplicaFetches(
      PartitionReplica replica,
      ReplicaState state,
      LocalBroker broker,
      FollowerRole follower,
      ReplicaWaiters waiters) {
    this.replica = replica;
    this.state = state;
    this.broker = broker;
    this.follower = follower;
    this.waiters = waiters;
  }

  /** Returns the committed offsets that this follower lacked after its leader's last response. */
  public long getFollowerLag() {
    return follower.getLag();
  }

  /** Whether the leader's last response has shown this log to be a prefix of its own. */
  public boolean matchesLeader() {
    return follower.matchesLeader();
  }

  /** Whether this log {@link #matchesLeader}, and ends below the leader's high watermark. */
  public boolean isBehindLeader() {
    return follower.isBehindLeader();
  }

  /**
   * Returns a follower's next fetch position, or null if the log is not yet durable up to it; then
   * {@code retry} runs on {@code executor} once it is, or once the role has changed.
   *
   * @param isPipelined whether a position below the leader's high watermark need not be durable
   */
  public FetchRequest.@Nullable Partition getFetchPosition(
      int epoch, int maxBytes, boolean isPipelined, Executor executor, Runnable retry) {
    synchronized (replica) {
      PartitionLog current = replica.getLog();
      if (replica.isFollowing(epoch)
          && (follower.awaitsMatchedEpoch()
              || current.getDurableEndOffset() < current.getEndOffset())
          && !(isPipelined && follower.isBehindLeader())) {
        waiters.addFetchRetry(current.getEndOffset(), executor, retry);
        return null;
      }
      if (replica.isFollowing(epoch)
          && state.getDurableStartOffset() < current.getLogStartOffset()) {
        // The leader acknowledges DeleteRecords once the position has the new start offset.
        broker
            .getScheduler()
            .schedule(() -> executor.execute(retry), START_OFFSET_POLL_INTERVAL_MS);
        return null;
      }
      // After a role change the position is only a placeholder, which no leader counts as progress.
      return replica.isFollowing(epoch)
          ? follower.choosePosition(
              state.getReplicaLog().getReplicator().getFetchPosition(epoch, maxBytes))
          : state.getReplicaLog().getReplicator().getFetchPosition(Integer.MAX_VALUE, maxBytes);
    }
  }

  /**
   * Applies the leader's answer to a fetch at {@code position}, unless the role has changed since.
   *
   * @param batches the complete batches of {@code response}, with verified checksums
   */
  public FetchOutcome applyFetch(
      FetchRequest.Partition position,
      FetchResponse.Partition response,
      List<RecordBatch> batches) {
    synchronized (replica) {
      if (!replica.isFollowing(position.currentLeaderEpoch())) {
        return new FetchOutcome.Unapplied("the leader epoch has changed since the request");
      }
      ProducerStates producers = state.getReplicaLog().getProducers();
      FetchOutcome outcome = applyResponse(position, response, batches);
      if (!producers.equals(state.getReplicaLog().getProducers())) {
        replica.getStateTransfer().clearSources();
      }
      return outcome;
    }
  }

  /** Returns null, or the completion of a deletion that will change the next position. */
  public @Nullable CompletableFuture<Void> findPendingDeletion() {
    return replica.getDeleter().getCompletion();
  }

  /** Returns whether the latest position was the first read of a check of the last record. */
  public boolean isStartingLastRecordCheck() {
    synchronized (replica) {
      return follower.isStartingLastRecordCheck();
    }
  }

  private FetchOutcome applyResponse(
      FetchRequest.Partition position,
      FetchResponse.Partition response,
      List<RecordBatch> batches) {
    if (follower.isCheckingLastRecord()) {
      return FetchOutcome.of(
          follower.applyLastRecordCheck(position, response, batches),
          "the check of the last record is incomplete after error "
              + ErrorCode.forCode(response.errorCode()));
    }
    FetchOutcome queryOutcome = follower.applyEpochQuery(position, response);
    if (queryOutcome != null) {
      return queryOutcome;
    }
    if (position.fetchOffset() != state.getLog().getEndOffset()) {
      return new FetchOutcome.Unapplied("the log has changed since the request");
    }
    broker.getTraffic().recordReplication(replica, batches);
    return follower.applyFetch(response, batches);
  }
}
