package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchSnapshotRequestData;
import org.apache.kafka.common.message.FetchSnapshotResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * A stock broker's Raft client: it long-polls the metadata log, reads batch headers only, downloads
 * snapshots and finds the leader. Volatile fields are shared; the rest belongs to {@code loop}.
 */
final class StockObserver extends Observer {
  // The defaults of a stock 4.4.0 broker.
  private static final int FETCH_MAX_WAIT_MS = 500;
  private static final int FETCH_MAX_BYTES = 1 << 20;
  private static final int REQUEST_TIMEOUT_MS = 2000;
  private static final int RETRY_BACKOFF_MS = 20;

  volatile int leaderId = -1;

  private final EventLoop loop;
  private final int loopIndex;
  private final SharedLog log;
  private final Checks checks;
  private final String clusterId;
  private final Quorum quorum;
  private final Uuid directoryId = Uuid.randomUuid();
  private final Random random;
  private final @Nullable StockLoader loader;
  private final Map<Integer, Connection> connections = new HashMap<>();
  private final ArrayDeque<Batch> uncommittedBatches = new ArrayDeque<>();
  private @Nullable Batch lastReceivedBatch;
  private int epoch;
  private long committedOffset;
  private long highWatermark = -1;
  private int committedEpoch;
  private int generation;
  private FetchSnapshotRequestData.@Nullable SnapshotId snapshotId;
  private long snapshotPosition;

  StockObserver(int replicaId, EventLoop loop, Simulation simulation, Runnable visibilityListener) {
    super(replicaId, visibilityListener);
    this.loop = loop;
    loopIndex = simulation.observerLoops.indexOf(loop);
    log = simulation.log;
    checks = simulation.checks;
    clusterId = simulation.workload.getString("cluster.id");
    quorum = simulation.quorum;
    random = new Random(simulation.workload.getInt("seed") * 1_000_003L + replicaId);
    double slowdown = simulation.workload.getDouble("broker.apply.slowdown");
    loader =
        slowdown == 0
            ? null
            : new StockLoader(
                replicaId,
                loop,
                slowdown,
                new Random(random.nextLong()),
                this::publishBatches,
                offset -> publishAppliedOffset(Math.max(offset, appliedOffset)));
  }

  void start() {
    caughtUpNanos = 0;
    loop.execute(() -> sendRequest(leaderId >= 0 ? leaderId : selectOtherVoter(-1)));
  }

  /**
   * Closes the sockets, keeps the log and forgets the high watermark, as a broker's shutdown does.
   */
  void stop() {
    measured = false;
    loop.execute(() -> {
      caughtUpNanos = 0;
      generation++;
      highWatermark = -1;
      connections.values().forEach(Connection::close);
    });
  }

  private long getEndOffset() {
    return uncommittedBatches.isEmpty() ? committedOffset : uncommittedBatches.getLast().endOffset;
  }

  private int selectOtherVoter(int excludedId) {
    List<Integer> candidates =
        quorum.getVoterIds().stream().filter(id -> id != excludedId).toList();
    return candidates.isEmpty() ? excludedId : candidates.get(random.nextInt(candidates.size()));
  }

  private void sendAfterBackoff(int voterId) {
    int expectedGeneration = generation;
    loop.schedule(
        RETRY_BACKOFF_MS,
        () -> {
          if (generation == expectedGeneration) {
            sendRequest(voterId);
          }
        });
  }

  private void sendRequest(int voterId) {
    Connection connection =
        connections.computeIfAbsent(voterId, id -> quorum.createConnection(loop, id));
    Runnable failureHandler =
        () -> {
          snapshotId = null;
          sendAfterBackoff(selectOtherVoter(voterId));
        };
    if (snapshotId == null) {
      connection.send(
          buildFetchRequest(),
          REQUEST_TIMEOUT_MS,
          response -> handleFetchResponse(voterId, (FetchResponseData) response),
          failureHandler);
    } else {
      connection.send(
          buildFetchSnapshotRequest(),
          REQUEST_TIMEOUT_MS,
          response -> handleSnapshotResponse(voterId, (FetchSnapshotResponseData) response),
          failureHandler);
    }
  }

  private FetchRequestData buildFetchRequest() {
    var partition =
        new FetchRequestData.FetchPartition()
            .setCurrentLeaderEpoch(epoch)
            .setFetchOffset(getEndOffset())
            .setLastFetchedEpoch(
                uncommittedBatches.isEmpty() ? committedEpoch : uncommittedBatches.getLast().epoch)
            .setReplicaDirectoryId(directoryId)
            .setHighWatermark(highWatermark < 0 ? -1 : committedOffset);
    var topic =
        new FetchRequestData.FetchTopic()
            .setTopicId(Uuid.METADATA_TOPIC_ID)
            .setPartitions(List.of(partition));
    return new FetchRequestData()
        .setClusterId(clusterId)
        .setReplicaState(new FetchRequestData.ReplicaState().setReplicaId(replicaId))
        .setMaxWaitMs(FETCH_MAX_WAIT_MS)
        .setMaxBytes(FETCH_MAX_BYTES)
        .setTopics(List.of(topic));
  }

  private FetchSnapshotRequestData buildFetchSnapshotRequest() {
    var partition =
        new FetchSnapshotRequestData.PartitionSnapshot()
            .setCurrentLeaderEpoch(epoch)
            .setSnapshotId(snapshotId)
            .setPosition(snapshotPosition)
            .setReplicaDirectoryId(directoryId);
    var topic =
        new FetchSnapshotRequestData.TopicSnapshot()
            .setName(METADATA_TOPIC)
            .setPartitions(List.of(partition));
    return new FetchSnapshotRequestData()
        .setClusterId(clusterId)
        .setReplicaId(replicaId)
        .setMaxBytes(FETCH_MAX_BYTES)
        .setTopics(List.of(topic));
  }

  private void handleTopLevelError(int voterId, short errorCode) {
    if (errorCode == Errors.INCONSISTENT_CLUSTER_ID.code()) {
      checks.reportViolation("Voter %d rejected cluster.id=%s".formatted(voterId, clusterId));
    }
    snapshotId = null;
    sendAfterBackoff(selectOtherVoter(voterId));
  }

  private void handleLeaderHint(int voterId, int hintedLeaderId, int hintedEpoch) {
    snapshotId = null;
    if (hintedLeaderId >= 0) {
      checks.recordLeader(hintedLeaderId, hintedEpoch);
    }
    boolean isNewer =
        hintedEpoch > epoch || (hintedEpoch == epoch && leaderId < 0 && hintedLeaderId >= 0);
    if (isNewer) {
      epoch = hintedEpoch;
      leaderId = hintedLeaderId;
    }
    if (isNewer && leaderId >= 0) {
      sendRequest(leaderId);
    } else {
      sendAfterBackoff(leaderId >= 0 && leaderId != voterId ? leaderId : selectOtherVoter(voterId));
    }
  }

  private void handleFetchResponse(int voterId, FetchResponseData response) {
    if (response.errorCode() != 0) {
      handleTopLevelError(voterId, response.errorCode());
      return;
    }
    var partition = response.responses().getFirst().partitions().getFirst();
    if (partition.errorCode() != 0) {
      handleLeaderHint(
          voterId, partition.currentLeader().leaderId(), partition.currentLeader().leaderEpoch());
      return;
    }
    // Only the leader of the requested epoch may answer a fetch without an error.
    checks.recordLeader(voterId, epoch);
    leaderId = voterId;
    if (partition.divergingEpoch().epoch() >= 0) {
      truncateLog(partition.divergingEpoch().epoch(), partition.divergingEpoch().endOffset());
    } else if (partition.snapshotId().endOffset() >= 0) {
      snapshotId =
          new FetchSnapshotRequestData.SnapshotId()
              .setEndOffset(partition.snapshotId().endOffset())
              .setEpoch(partition.snapshotId().epoch());
      snapshotPosition = 0;
    } else {
      if (partition.records() instanceof MemoryRecords records) {
        appendBatches(records.buffer(), partition.highWatermark());
      }
      advanceCommittedOffset(partition.highWatermark());
    }
    sendRequest(voterId);
  }

  private void truncateLog(int divergingEpoch, long divergingEndOffset) {
    if (divergingEndOffset < committedOffset || divergingEpoch < committedEpoch) {
      checks.reportViolation(
          ("Observer %d was told to truncate to offset=%d epoch=%d, below committed offset=%d"
                  + " epoch=%d")
              .formatted(
                  replicaId, divergingEndOffset, divergingEpoch, committedOffset, committedEpoch));
    }
    uncommittedBatches.removeIf(
        batch -> batch.epoch > divergingEpoch || batch.endOffset > divergingEndOffset);
  }

  private void appendBatches(ByteBuffer buffer, long highWatermark) {
    logBytes.add(buffer.remaining());
    int position = buffer.position();
    while (buffer.limit() - position >= SharedLog.LOG_OVERHEAD_BYTES) {
      int sizeBytes =
          SharedLog.LOG_OVERHEAD_BYTES + buffer.getInt(position + SharedLog.LENGTH_POSITION);
      if (sizeBytes > buffer.limit() - position) {
        return; // MaxBytes may cut the last batch; the next fetch returns it whole.
      }
      if (sizeBytes < DefaultRecordBatch.RECORD_BATCH_OVERHEAD) {
        reportInvalidLength(buffer, position);
        return;
      }
      Batch batch = log.internBatch(buffer, position, sizeBytes, lastReceivedBatch);
      lastReceivedBatch = batch;
      if (batch.baseOffset != getEndOffset()) {
        checks.reportViolation(
            "Observer %d received %s, expected baseOffset=%d"
                .formatted(replicaId, batch, getEndOffset()));
        return;
      }
      if (batch.endOffset > highWatermark) {
        uncommittedRecordCount.add(batch.endOffset - Math.max(batch.baseOffset, highWatermark));
      }
      uncommittedBatches.add(batch);
      position += sizeBytes;
    }
  }

  /** The extent of the zeros tells a damaged page or packet from a misaligned header. */
  private void reportInvalidLength(ByteBuffer buffer, int position) {
    int start = position;
    while (start > buffer.position() && buffer.get(start - 1) == 0) {
      start--;
    }
    int end = position;
    while (end < buffer.limit() && buffer.get(end) == 0) {
      end++;
    }
    checks.reportViolation(
        "Observer %d received an invalid batch length at position=%d of %d bytes; positions %d..%d are zero"
            .formatted(replicaId, position, buffer.limit(), start, end - 1));
  }

  private void advanceCommittedOffset(long newHighWatermark) {
    highWatermark = newHighWatermark;
    var batches = new ArrayList<Batch>();
    while (!uncommittedBatches.isEmpty()
        && uncommittedBatches.getFirst().endOffset <= highWatermark) {
      Batch batch = uncommittedBatches.removeFirst();
      log.commitBatch(batch);
      batches.add(batch);
      committedEpoch = batch.epoch;
      committedOffset = batch.endOffset;
    }
    if (loader != null && measured) {
      loader.addBatches(batches);
    } else {
      publishBatches(batches);
      publishVisibleOffset(committedOffset, highWatermark, System.nanoTime());
    }
  }

  private void publishBatches(List<Batch> batches) {
    long nowNanos = System.nanoTime();
    if (measured) {
      batches.forEach(batch -> batch.markVisible(loopIndex, nowNanos));
    }
    if (!batches.isEmpty() && batches.getLast().endOffset > visibleOffset) {
      publishImage(batches.getLast().endOffset, highWatermark, nowNanos);
    }
  }

  private void handleSnapshotResponse(int voterId, FetchSnapshotResponseData response) {
    if (response.errorCode() != 0) {
      handleTopLevelError(voterId, response.errorCode());
      return;
    }
    var partition = response.topics().getFirst().partitions().getFirst();
    if (partition.errorCode() != 0) {
      handleLeaderHint(
          voterId, partition.currentLeader().leaderId(), partition.currentLeader().leaderEpoch());
      return;
    }
    var fetchedId = requireNonNull(snapshotId);
    if (partition.position() != snapshotPosition || fetchedId.endOffset() < committedOffset) {
      checks.reportViolation(
          "Observer %d at offset=%d received position=%d of %s, expected position=%d"
              .formatted(
                  replicaId, committedOffset, partition.position(), snapshotId, snapshotPosition));
      return;
    }
    snapshotPosition += partition.unalignedRecords().sizeInBytes();
    snapshotBytes.add(partition.unalignedRecords().sizeInBytes());
    if (snapshotPosition >= partition.size()) {
      log.startAtSnapshotIfEmpty(fetchedId.endOffset());
      if (measured) {
        log.markRangeVisible(visibleOffset, fetchedId.endOffset(), loopIndex, System.nanoTime());
      }
      uncommittedBatches.clear();
      if (loader != null) {
        loader.clearBacklog();
      }
      committedEpoch = fetchedId.epoch();
      committedOffset = fetchedId.endOffset();
      visibleOffset = committedOffset;
      snapshotId = null;
    }
    sendRequest(voterId);
  }
}
