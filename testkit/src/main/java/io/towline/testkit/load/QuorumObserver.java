package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.FetchedBatch;
import io.towline.testkit.history.Event.QuorumFetch;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the metadata log from one controller, whenever that controller claims to lead. With one
 * observer for each controller, a new leader serves again what its predecessors had committed, and
 * a deposed leader still receives fetches.
 */
final class QuorumObserver implements Client {
  private static final int FIRST_REPLICA_ID = 9000;
  private static final int FETCH_VERSION = 16;
  private static final int MAX_BYTES = 1 << 20;
  private static final Duration INTERVAL = Duration.ofMillis(10);
  private static final Duration REFUSAL_BACKOFF = Duration.ofMillis(50);

  private final HistoryWriter history;
  private final int nodeId;
  private final NodeChannel channel;
  private int leaderId = -1;
  private int epoch;
  private long fetchOffset;
  private int lastFetchedEpoch;

  QuorumObserver(int nodeId, Target target, HistoryWriter history) {
    this.history = history;
    this.nodeId = nodeId;
    channel = target.createChannel(nodeId, Target.REQUEST_TIMEOUT);
  }

  @Override
  public void runStep() {
    Optional<FetchResponse.Partition> reply =
        channel
            .send(buildRequest(), FETCH_VERSION)
            .flatMap(response -> response.responses().stream().findFirst())
            .map(topic -> topic.partitions().getFirst());
    reply.ifPresent(this::recordReply);
    boolean isServed = reply.isPresent() && reply.get().errorCode() == ErrorCode.NONE.code();
    Waits.sleep(isServed ? INTERVAL : REFUSAL_BACKOFF);
  }

  @Override
  public void close() {
    channel.close();
  }

  private FetchRequest buildRequest() {
    var partition =
        new FetchRequest.Partition(
            0, epoch, fetchOffset, lastFetchedEpoch, -1, MAX_BYTES, Uuid.ZERO, Long.MAX_VALUE);
    return new FetchRequestBuilder()
        .setMaxWaitMs(200)
        .setMaxBytes(MAX_BYTES)
        .setReplicaState(new FetchRequest.ReplicaState(FIRST_REPLICA_ID + nodeId, -1))
        .setTopics(List.of(new FetchRequest.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition))))
        .build();
  }

  private void recordReply(FetchResponse.Partition reply) {
    boolean isServed = reply.errorCode() == ErrorCode.NONE.code();
    // A node that serves a fetch claims to lead the epoch of the request.
    int claimedLeaderId = isServed ? nodeId : reply.currentLeader().leaderId();
    int claimedEpoch = isServed ? epoch : reply.currentLeader().leaderEpoch();
    if (!isServed && claimedLeaderId == leaderId && claimedEpoch == epoch) {
      return;
    }
    List<FetchedBatch> batches = listBatches(reply.records());
    history.append(
        new QuorumFetch(
            nodeId,
            claimedLeaderId,
            claimedEpoch,
            fetchOffset,
            reply.highWatermark(),
            batches,
            reply.divergingEpoch().endOffset(),
            reply.snapshotId().endOffset(),
            history.getTimeMicros()));
    leaderId = claimedLeaderId;
    // An observer's epoch never decreases, so a controller with a restored disk must catch up.
    epoch = Math.max(epoch, claimedEpoch);
    if (reply.snapshotId().endOffset() > fetchOffset) {
      fetchOffset = reply.snapshotId().endOffset();
      lastFetchedEpoch = reply.snapshotId().epoch();
    }
    for (FetchedBatch batch : batches) {
      if (batch.endOffset() <= reply.highWatermark()) {
        fetchOffset = batch.endOffset();
        lastFetchedEpoch = batch.epoch();
      }
    }
  }

  private static List<FetchedBatch> listBatches(@Nullable Records records) {
    if (records == null) {
      return List.of();
    }
    List<RecordBatch> batches = RecordBatch.split(records.toBuffer());
    batches.forEach(RecordBatch::ensureValid);
    return batches.stream()
        .map(batch ->
            new FetchedBatch(
                batch.baseOffset(), batch.endOffset(), batch.leaderEpoch(), batch.checksum()))
        .toList();
  }
}
