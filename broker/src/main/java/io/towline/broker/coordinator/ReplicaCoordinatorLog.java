package io.towline.broker.coordinator;

import io.towline.broker.partition.AppendRequest;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.leader.LeaderView;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.shard.CoordinatorLog;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A partition of a coordinator's topic that this broker leads in {@code leaderEpoch}. */
record ReplicaCoordinatorLog(
    PartitionReplica replica,
    int leaderEpoch,
    LeadershipConfirmer confirmer,
    int timeoutMs,
    Scheduler scheduler,
    Executor loader,
    Supplier<LatestRecords> recordsFactory)
    implements CoordinatorLog {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaCoordinatorLog.class);
  private static final long POLL_INTERVAL_MS = 10;
  private static final long RETRY_DELAY_MS = 10_000;

  @Override
  public void load(Consumer<Contents> callback) {
    LeaderView view = findView();
    if (view == null) {
      return;
    }
    // Only the coordinator appends, so the end does not move.
    long endOffset = isBelowMinIsr() ? view.highWatermark() : view.log().getEndOffset();
    if (view.highWatermark() < endOffset) {
      // Another failover could still remove these records. The wait precedes the read, since the
      // records of all waiting partitions would be in memory together, and uncounted.
      scheduler.schedule(() -> load(callback), POLL_INTERVAL_MS);
    } else {
      loader.execute(() -> readRecords(view, endOffset, callback));
    }
  }

  @Override
  public long getEndOffset() {
    return replica.getLog().getEndOffset();
  }

  @Override
  public long getMaxBatchBytes() {
    return replica.getMaxBatchBytes();
  }

  @Override
  public void deleteRecordsBefore(long offset) {
    try {
      replica.deleteRecords(offset);
    } catch (ApiException e) {
      LOG.info("Cannot prune {} below offset {}: {}", replica, offset, e.error());
    }
  }

  @Override
  public boolean isBelowMinIsr() {
    return replica.isBelowMinIsr();
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    confirmer.confirm(
        Set.of(replica),
        scheduler,
        confirmed -> callback.accept(confirmed.contains(replica, leaderEpoch)));
  }

  @Override
  public void append(RecordBatch batch, Consumer<ErrorCode> callback) {
    if (!replica.getReplicaLog().hasSpace(batch)) {
      throw new ApiException(ErrorCode.NOT_ENOUGH_REPLICAS, "The coordinator's disk is full");
    }
    replica.append(batch, new AppendRequest(leaderEpoch, true, timeoutMs, scheduler, callback));
  }

  private void readRecords(LeaderView view, long endOffset, Consumer<Contents> callback) {
    PartitionLog log = view.log();
    LatestRecords records = recordsFactory.get();
    try {
      log.forEachBatch(
          log.getStartOffset(),
          bytes -> {
            RecordBatch batch = RecordBatch.wrap(bytes);
            if (batch.baseOffset() < endOffset) {
              records.addBatch(batch);
            } else if (!view.isHighWatermarkCurrent()) {
              records.addUncertainBatch(batch);
            }
          });
    } catch (IOException | MalformedInputException e) {
      LOG.error("Cannot load the coordinator of {}: {}", replica, e.toString());

      scheduler.schedule(() -> load(callback), RETRY_DELAY_MS);
      return;
    }

    scheduler.execute(() -> completeLoad(log, endOffset, records, callback));
  }

  private void completeLoad(
      PartitionLog log, long endOffset, LatestRecords records, Consumer<Contents> callback) {
    LeaderView view = findView();
    if (view == null) {
      return;
    }
    if (view.log() != log) {
      // The replica moved to another directory, which emptied the log that was being read.
      load(callback);
    } else {
      callback.accept(new Contents(records, endOffset == log.getEndOffset()));
    }
  }

  private @Nullable LeaderView findView() {
    try {
      return replica.getLeaderView(leaderEpoch);
    } catch (ApiException _) {
      return null;
    }
  }
}
