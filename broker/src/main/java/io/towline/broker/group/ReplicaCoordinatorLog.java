package io.towline.broker.group;

import io.towline.broker.partition.AppendRequest;
import io.towline.broker.partition.LeaderView;
import io.towline.broker.partition.Replica;
import io.towline.broker.partition.Scheduler;
import io.towline.coordinator.CoordinatorLog;
import io.towline.coordinator.record.LatestRecords;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A partition of {@code __consumer_offsets} that this broker leads in {@code leaderEpoch}. */
record ReplicaCoordinatorLog(
    Replica replica, int leaderEpoch, int timeoutMs, Scheduler scheduler, ExecutorService loader)
    implements CoordinatorLog {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaCoordinatorLog.class);
  private static final long POLL_INTERVAL_MS = 10;
  private static final long RETRY_DELAY_MS = 10_000;

  @Override
  public void load(Consumer<LatestRecords> callback) {
    if (findView() != null && !loader.isShutdown()) {
      loader.execute(() -> readRecords(callback));
    }
  }

  @Override
  public void append(RecordBatch batch, Consumer<ErrorCode> callback) {

    replica.append(
        batch, new AppendRequest(leaderEpoch, true, timeoutMs, _ -> false, scheduler, callback));
  }

  private void readRecords(Consumer<LatestRecords> callback) {
    PartitionLog log = replica.getLog();
    var records = new LatestRecords();
    try {
      log.forEachBatch(log.getStartOffset(), batch -> records.addBatch(RecordBatch.wrap(batch)));
    } catch (IOException | MalformedInputException e) {
      LOG.error("Cannot load the groups of {}: {}", replica, e.toString());

      scheduler.schedule(() -> load(callback), RETRY_DELAY_MS);
      return;
    }
    // Only the coordinator appends, so the end has not moved.
    long endOffset = log.getEndOffset();
    scheduler.execute(() -> awaitCommit(log, endOffset, records, callback));
  }

  /** A new leader's log may end in records that another failover could still remove. */
  private void awaitCommit(
      PartitionLog log, long endOffset, LatestRecords records, Consumer<LatestRecords> callback) {
    LeaderView view = findView();
    if (view == null) {
      return;
    }
    if (view.log() != log) {
      // The replica moved to another directory, which emptied the log that was being read.
      load(callback);
    } else if (view.highWatermark() >= endOffset) {
      callback.accept(records);
    } else {
      scheduler.schedule(() -> awaitCommit(log, endOffset, records, callback), POLL_INTERVAL_MS);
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
