package io.towline.storage.log;

import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;

/**
 * The extent of a log after a number of changes.
 *
 * @param version the number of changes
 */
record Revision(long version, long startOffset, long endOffset) {
  static final Revision INITIAL = new Revision(0, 0, 0);

  void write(WireWriter writer) {
    writer.writeLong(version);
    writer.writeLong(startOffset);
    writer.writeLong(endOffset);
  }

  static Revision read(WireReader reader) {
    return new Revision(reader.readLong(), reader.readLong(), reader.readLong());
  }
}
