package io.towline.broker.partition;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;

/**
 * The encoding of {@link ProducerStates}: rows of an int64 id and a {@link ProducerEntry}, least
 * recently used first. A row with a negative id has the same layout and carries three other values,
 * so a release that does not know it reads it as a producer that never writes.
 */
final class ProducerSnapshots {
  /** The row of the {@link EvictedProducers}, which is the first if it exists. */
  private static final long EVICTED_ROW_ID = -2;

  /** A row with the largest timestamp of the next entry, if its cached batches do not show that. */
  private static final long TIMESTAMP_ROW_ID = -3;

  /** The epoch, the next sequence and the written count. */
  private static final int UNUSED_FIELD_BYTES = Short.BYTES + 2 * Integer.BYTES;

  private ProducerSnapshots() {}

  static ProducerStates decode(ByteBuffer bytes, MemoryPool pool) {
    var states = new ProducerStates(pool);
    long maxTimestamp = Long.MIN_VALUE;
    for (var reader = new WireReader(bytes); reader.remaining() > 0; ) {
      long id = reader.readLong();
      if (id >= 0) {
        states.putEntry(id, ProducerEntry.read(reader, maxTimestamp));
        maxTimestamp = Long.MIN_VALUE;
        continue;
      }
      reader.skipBytes(UNUSED_FIELD_BYTES);
      long updateTimeMs = reader.readLong();
      long[] values = reader.readLongs(true);
      if (id == EVICTED_ROW_ID) {
        states.addEvicted(new EvictedProducers(values[0], values[1], values[2], updateTimeMs));
      } else {
        maxTimestamp = values[2];
      }
    }
    return states;
  }

  static byte[] encode(ProducerStates states) {
    var writer = new WireWriter();
    EvictedProducers evicted = states.getEvicted();
    if (!evicted.equals(EvictedProducers.NONE)) {
      writeRow(
          writer,
          EVICTED_ROW_ID,
          evicted.updateTimeMs(),
          evicted.minId(),
          evicted.maxId(),
          evicted.maxTimestamp());
    }
    states.forEachEntry((entry, producerId) -> {
      if (entry.getMaxTimestamp() > entry.findMaxCachedTimestamp()) {
        writeRow(writer, TIMESTAMP_ROW_ID, 0, 0, 0, entry.getMaxTimestamp());
      }
      writer.writeLong(producerId);
      entry.write(writer);
    });
    var bytes = new byte[writer.sizeBytes()];
    writer.toBuffer().get(bytes);
    return bytes;
  }

  private static void writeRow(WireWriter writer, long id, long updateTimeMs, long... values) {
    writer.writeLong(id);
    writer.writeShort((short) 0);
    writer.writeInt(0);
    writer.writeInt(0);
    writer.writeLong(updateTimeMs);
    writer.writeLongs(values, true);
  }
}
