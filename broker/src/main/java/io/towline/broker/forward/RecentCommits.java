package io.towline.broker.forward;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the committed batches that an open {@link Reader} has not read. They are decoded only if a
 * request's outcome is in doubt. Thread-safe.
 */
final class RecentCommits implements MetadataListener {
  /** Beyond this, the oldest readers have a gap, and their requests are not resent. */
  static final long MAX_RETAINED_BYTES = 16 << 20;

  @GuardedBy("this")
  private final TreeMap<Long, RecordBatch> batchesByOffset = new TreeMap<>();

  @GuardedBy("this")
  private final Set<Reader> readers = new LinkedHashSet<>();

  @GuardedBy("this")
  private MetadataImage image = MetadataImage.EMPTY;

  @GuardedBy("this")
  private long retainedBytes;

  @Override
  public void handleUpdate(MetadataUpdate update) {
    // handleReplay has already delivered this image or a later one.
  }

  @Override
  public synchronized void handleReplay(List<RecordBatch> batches, MetadataImage latestImage) {
    image = latestImage;
    if (!readers.isEmpty()) {
      for (RecordBatch batch : batches) {
        batchesByOffset.put(batch.baseOffset(), batch);
        retainedBytes += batch.sizeBytes();
      }
      discardBatches();
    }
  }

  synchronized MetadataImage getImage() {
    return image;
  }

  /** Returns a reader of the batches that follow the current image. */
  synchronized Reader openReader() {
    var reader = new Reader(image);
    readers.add(reader);
    return reader;
  }

  @GuardedBy("this")
  private void discardBatches() {
    long minOffset =
        readers.isEmpty() ? Long.MAX_VALUE : readers.iterator().next().startImage.endOffset();
    while (!batchesByOffset.isEmpty()
        && (batchesByOffset.firstKey() < minOffset || retainedBytes > MAX_RETAINED_BYTES)) {
      retainedBytes -= requireNonNull(batchesByOffset.pollFirstEntry()).getValue().sizeBytes();
    }
  }

  /** A position in the committed log. */
  final class Reader {
    private final MetadataImage startImage;
    private long nextOffset;

    private Reader(MetadataImage startImage) {
      this.startImage = startImage;
      nextOffset = startImage.endOffset();
    }

    MetadataImage getStartImage() {
      return startImage;
    }

    /**
     * Returns the batches since the last call, or nothing if a snapshot or the size limit has left
     * a gap.
     */
    Optional<List<RecordBatch>> readBatches() {
      synchronized (RecentCommits.this) {
        var batches = new ArrayList<RecordBatch>();
        while (nextOffset < image.endOffset()) {
          RecordBatch batch = batchesByOffset.get(nextOffset);
          if (batch == null) {
            return Optional.empty();
          }
          batches.add(batch);
          nextOffset = batch.endOffset();
        }
        return Optional.of(batches);
      }
    }

    void close() {
      synchronized (RecentCommits.this) {
        readers.remove(this);
        discardBatches();
      }
    }
  }
}
