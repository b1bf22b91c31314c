package io.towline.raft.core.log;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reassembles the batches of a snapshot from chunks that may end anywhere. */
public final class SnapshotAssembler {
  private final LogPosition id;
  private final List<ByteBuffer> controlBatches = new ArrayList<>();

  /** The start of an incomplete batch, from 0 to the position. */
  private ByteBuffer partialBatch = ByteBuffer.allocate(0);

  private long position;
  private boolean hasHeader;

  public SnapshotAssembler(LogPosition id) {
    this.id = id;
  }

  public LogPosition getId() {
    return id;
  }

  /** Returns the number of bytes added so far. */
  public long getPosition() {
    return position;
  }

  public List<ByteBuffer> getControlBatches() {
    return controlBatches;
  }

  /**
   * Returns the batches that {@code chunk} completes.
   *
   * @throws MalformedInputException if a batch is corrupt, the header is missing, or the last chunk
   *     does not end with the footer
   */
  public ByteBuffer addChunk(ByteBuffer chunk, boolean isLast) {
    position += chunk.remaining();
    ByteBuffer data = partialBatch.position() == 0 ? chunk.slice() : extendPartialBatch(chunk);
    int sizeBytes = 0;
    List<RecordBatch> batches = RecordBatch.split(data);
    for (RecordBatch batch : batches) {
      batch.ensureValid();
      if (!hasHeader) {
        SnapshotFraming.requireHeader(batch);
        hasHeader = true;
      }
      sizeBytes += batch.sizeBytes();
      if (batch.isControl()) {
        controlBatches.add(batch.toBuffer());
      }
    }
    int restBytes = data.remaining() - sizeBytes;
    if (isLast && restBytes > 0) {
      throw new MalformedInputException(
          "Snapshot %s ends with %d bytes of an incomplete batch".formatted(id, restBytes));
    }
    if (isLast) {
      SnapshotFraming.requireFooter(batches.getLast());
    }
    // The returned batches share the buffer, so the rest moves to a new one.
    if (sizeBytes > 0 || partialBatch.position() == 0) {
      partialBatch = ByteBuffer.allocate(restBytes).put(data.slice(sizeBytes, restBytes));
    }
    return data.slice(0, sizeBytes);
  }

  private ByteBuffer extendPartialBatch(ByteBuffer chunk) {
    if (partialBatch.remaining() < chunk.remaining()) {
      int capacity = 2 * partialBatch.position() + chunk.remaining();
      partialBatch = ByteBuffer.allocate(capacity).put(partialBatch.flip());
    }
    partialBatch.put(chunk.duplicate());
    return partialBatch.slice(0, partialBatch.position());
  }
}
