package io.towline.simulator.check;

import io.towline.protocol.record.RecordBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The one committed history, built from what replicas deliver. */
public final class CommittedLog {
  /** By end offset, a digest of all batches up to that offset. */
  private final Map<Long, Long> digests = new HashMap<>(Map.of(0L, 0L));

  private long endOffset;

  /** Returns the digest of a history that continues with {@code batch}. */
  public static long extendDigest(long digest, RecordBatch batch) {
    return (digest * 31 + batch.leaderEpoch()) * 1_000_003 + batch.checksum();
  }

  /** Returns the end of the longest delivery. */
  public long getEndOffset() {
    return endOffset;
  }

  /** Checks that {@code batch} is the committed one at its offset, or makes it so if it is new. */
  void checkBatch(int nodeId, RecordBatch batch) {
    Long previous = digests.get(batch.baseOffset());
    if (previous == null) {
      throw new SafetyViolation(
          "Prefix: node %d delivered %s, which starts at no committed batch"
              .formatted(nodeId, batch));
    }
    long digest = extendDigest(previous, batch);
    if (batch.baseOffset() == endOffset) {
      endOffset = batch.endOffset();
      digests.put(endOffset, digest);
    } else {
      checkDigest(nodeId, batch.endOffset(), digest);
    }
  }

  /** Checks that a node's state at {@code offset} is a replay of the committed log. */
  public void checkDigest(int nodeId, long offset, long digest) {
    if (!Objects.equals(digests.get(offset), digest)) {
      throw new SafetyViolation(
          "Prefix: the history of node %d up to offset %d is not the committed one"
              .formatted(nodeId, offset));
    }
  }
}
