package io.towline.coordinator.record;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * The latest value of each key in a partition. Records are decoded only at the end, so loading does
 * not decode the many that were overwritten. Types that Towline does not know are ignored.
 */
public final class LatestRecords {
  private final Map<Integer, Map<ByteBuffer, ByteBuffer>> valuesByType = new HashMap<>();

  /** Applies the next batch of the partition. */
  public void addBatch(RecordBatch batch) {
    if (batch.isControl()) {
      return;
    }
    for (RecordCursor record = batch.openCursor(); record.next(); ) {
      ByteBuffer key = record.key();
      ByteBuffer value = record.value();
      if (key == null || key.remaining() < Short.BYTES) {
        continue;
      }
      var values =
          valuesByType.computeIfAbsent(
              (int) key.getShort(key.position()), _ -> new LinkedHashMap<>());
      if (value == null) {
        values.remove(key);
      } else {
        // A slice would keep its whole read buffer in memory.
        values.put(copyBuffer(key), copyBuffer(value));
      }
    }
  }

  /** Passes each live record of {@code type}. */
  public <K, V> void forEach(RecordType<K, V> type, BiConsumer<K, V> action) {
    valuesByType
        .getOrDefault(type.code(), Map.of())
        .forEach((key, value) -> action.accept(type.decodeKey(key), type.decodeValue(value)));
  }

  private static ByteBuffer copyBuffer(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes).flip();
  }
}
