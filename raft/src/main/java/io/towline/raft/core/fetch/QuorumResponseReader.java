package io.towline.raft.core.fetch;

import io.towline.protocol.Records;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.runtime.Outbox;
import io.towline.raft.core.state.ReplicaContext;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Reads the bytes of a response and sends it. A disk read is ordered before any later truncation,
 * so the response matches the view in which it was decided.
 */
public final class QuorumResponseReader {
  private static final int MAX_CHUNK_BYTES = 8 << 20;

  private final ReplicaContext context;
  private final Outbox outbox;
  private final FetchPolicy fetchPolicy;
  private final SnapshotPolicy snapshotPolicy;

  public QuorumResponseReader(ReplicaContext context) {
    this.context = context;
    outbox = context.outbox();
    fetchPolicy = new FetchPolicy(context.config());
    snapshotPolicy = new SnapshotPolicy(context.config());
  }

  public void serveRecords(QuorumView view, InboundRequest inbound, FetchCall call, long toOffset) {
    Consumer<ByteBuffer> sendBatches =
        batches ->
            outbox.respond(
                inbound, fetchPolicy.buildResponse(view, call, new Records.Memory(batches)));
    context.log().read(call.fetchOffset(), toOffset, fetchPolicy.getReadBytes(call), sendBatches);
  }

  /** Answers {@code request}, and returns whether it was valid. */
  public boolean serveSnapshot(
      QuorumView view, InboundRequest inbound, FetchSnapshotRequest request) {
    String listenerName = inbound.listenerName();
    FetchSnapshotResponse error = snapshotPolicy.findError(view, request, listenerName, false);
    if (error != null) {
      outbox.respond(inbound, error);
      return false;
    }
    var task =
        new DiskTask.ReadSnapshot(
            SnapshotPolicy.getSnapshotId(request),
            SnapshotPolicy.getPartition(request).position(),
            Math.clamp(request.maxBytes(), 0, MAX_CHUNK_BYTES));
    Consumer<ByteBuffer> sendChunk =
        chunk ->
            outbox.respond(
                inbound,
                snapshotPolicy.buildResponse(
                    view, request, listenerName, new Records.Memory(chunk)));
    context.disk().read(task, sendChunk);
    return true;
  }
}
