package io.towline.server.client;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.SnapshotId;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.server.client.QuorumClient.Leader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Reads the committed metadata log of a running quorum, starting with its latest snapshot. */
public final class RemoteLogReader {
  /** The leader's log lacks the position that the reader has reached. */
  public static final class DivergenceException extends IOException {
    private static final long serialVersionUID = 1;

    DivergenceException(LogPosition position) {
      super(
          "The leader's log lacks committed position %s; the cluster was replaced or lost records"
              .formatted(position));
    }
  }

  private static final int MAX_WAIT_MS = 100;

  private final QuorumClient quorum;
  private final RaftListener listener;
  private LogPosition position;

  public RemoteLogReader(QuorumClient quorum, RaftListener listener) {
    this(quorum, listener, LogPosition.ORIGIN);
  }

  /** Continues after {@code position}, as a replica whose log ends there would. */
  public RemoteLogReader(QuorumClient quorum, RaftListener listener, LogPosition position) {
    this.quorum = quorum;
    this.listener = listener;
    this.position = position;
  }

  /**
   * Delivers everything that was committed before this call, and continues from there on the next.
   */
  public void readToHighWatermark() throws IOException {
    Retry.runUntilSuccess(
        Duration.ofSeconds(5),
        () -> {
          QuorumClient.Description description = quorum.describeQuorum();
          while (position.endOffset() < description.partition().highWatermark()) {
            fetchOnce(description.leader());
          }
          return position;
        });
  }

  private void fetchOnce(Leader leader) throws IOException {
    FetchResponse response =
        quorum
            .getClient()
            .send(
                leader.address(), quorum.buildFetchRequest(leader.epoch(), position, MAX_WAIT_MS));
    RequestException.requireSuccess("Fetch", response.errorCode());
    var partition = response.responses().getFirst().partitions().getFirst();
    RequestException.requireSuccess("Fetch", partition.errorCode());
    if (partition.divergingEpoch().epoch() >= 0) {
      throw new DivergenceException(position);
    }
    if (partition.snapshotId().endOffset() >= 0) {
      fetchSnapshot(leader, partition.snapshotId());
      return;
    }
    // A stock leader also sends uncommitted batches. They are dropped and fetched again.
    for (RecordBatch batch :
        RecordBatch.split(
            Objects.requireNonNullElse(partition.records(), Records.EMPTY).toBuffer())) {
      if (batch.endOffset() <= partition.highWatermark()) {
        batch.ensureValid();
        listener.handleCommit(batch.toBuffer(), partition.highWatermark());
        position = new LogPosition(batch.endOffset(), batch.leaderEpoch());
      }
    }
  }

  private void fetchSnapshot(Leader leader, FetchResponse.SnapshotId id) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(0);
    FetchSnapshotResponse.Partition chunk;
    do {
      var request =
          new FetchSnapshotRequest.Partition(
              0,
              leader.epoch(),
              new SnapshotId(id.endOffset(), id.epoch()),
              content.position(),
              Uuid.ZERO);
      FetchSnapshotResponse response =
          quorum
              .getClient()
              .send(
                  leader.address(),
                  new FetchSnapshotRequest(
                      -1,
                      QuorumClient.MAX_RESPONSE_BYTES,
                      List.of(
                          new FetchSnapshotRequest.Topic(
                              MetadataPartition.TOPIC_NAME, List.of(request))),
                      null));
      RequestException.requireSuccess("FetchSnapshot", response.errorCode());
      chunk = response.topics().getFirst().partitions().getFirst();
      RequestException.requireSuccess("FetchSnapshot", chunk.errorCode());
      if (content.capacity() == 0) {
        content = ByteBuffer.allocate(Math.toIntExact(chunk.size()));
      }
      content.put(chunk.unalignedRecords().toBuffer());
    } while (content.hasRemaining());
    position = new LogPosition(id.endOffset(), id.epoch());
    listener.handleSnapshotChunk(position, content.flip(), true, true);
  }
}
