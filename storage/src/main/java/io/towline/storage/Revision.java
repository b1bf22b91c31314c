package io.towline.storage;

import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;

/**
 * The extent of a log after a number of changes.
 *
 * @param version the number of changes
 * @param lastEpoch the epoch of the last record. An empty log has that of its last deleted record,
 *     if it is known
 */
public record Revision(long version, long startOffset, long endOffset, int lastEpoch) {
  public static final Revision INITIAL = new Revision(0, 0, 0, EpochCache.NO_EPOCH);

  public void write(WireWriter writer) {
    writer.writeLong(version);
    writer.writeLong(startOffset);
    writer.writeLong(endOffset);
    writer.writeInt(lastEpoch);
  }

  public static Revision read(WireReader reader) {
    return new Revision(reader.readLong(), reader.readLong(), reader.readLong(), reader.readInt());
  }
}
