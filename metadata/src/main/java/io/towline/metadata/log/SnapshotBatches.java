package io.towline.metadata.log;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.metadata.MetadataRecord;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;

/**
 * The data batches of a snapshot of one image. They are encoded on demand, so memory use does not
 * depend on the size of the image.
 */
public final class SnapshotBatches implements Iterator<ByteBuffer> {
  /** Small enough that a reader can decode while the rest of the snapshot is in transit. */
  private static final int TARGET_BATCH_BYTES = 256 * 1024;

  private final MetadataBatchBuilder batch = new MetadataBatchBuilder();
  private final MetadataVersion version;
  private final long timestampMs;
  private final Iterator<Iterator<? extends MetadataRecord>> sections;
  private Iterator<? extends MetadataRecord> records = Collections.emptyIterator();
  private long encodedBytes;

  public SnapshotBatches(MetadataImage image, long timestampMs) {
    if (image.isInTransaction()) {
      throw new IllegalArgumentException(
          "The image at endOffset=%d is inside a transaction".formatted(image.endOffset()));
    }
    this.version = image.metadataVersion();
    this.timestampMs = timestampMs;
    this.sections = ImageRecords.listSections(image).iterator();
  }

  @Override
  public boolean hasNext() {
    while (!records.hasNext() && sections.hasNext()) {
      records = sections.next();
    }
    return records.hasNext();
  }

  @Override
  public ByteBuffer next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    do {
      batch.append(records.next(), version, timestampMs);
    } while (batch.sizeBytes() < TARGET_BATCH_BYTES && hasNext());
    ByteBuffer buffer = batch.build();
    encodedBytes += buffer.remaining();
    return buffer;
  }

  /** Returns the size of the batches returned so far. */
  public long encodedBytes() {
    return encodedBytes;
  }
}
