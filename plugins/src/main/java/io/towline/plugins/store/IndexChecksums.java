package io.towline.plugins.store;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.zip.CRC32C;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata.CustomMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager.IndexType;

/**
 * Keeps the checksums that stock's index formats lack in a segment's custom metadata: for each
 * uploaded index, its int8 code and the int32 CRC-32C of its object.
 */
final class IndexChecksums {
  /** The code of a type is its index in this list. */
  private static final List<IndexType> TYPES =
      List.of(
          IndexType.OFFSET,
          IndexType.TIMESTAMP,
          IndexType.PRODUCER_SNAPSHOT,
          IndexType.TRANSACTION,
          IndexType.LEADER_EPOCH);

  private static final int ENTRY_BYTES = Byte.BYTES + Integer.BYTES;

  private IndexChecksums() {}

  static CustomMetadata encodeChecksums(Map<IndexType, byte[]> indexes) {
    var entries = ByteBuffer.allocate(indexes.size() * ENTRY_BYTES);
    indexes.forEach((type, content) ->
        entries.put((byte) TYPES.indexOf(type)).putInt(computeChecksum(content)));
    return new CustomMetadata(entries.array());
  }

  /** Returns nothing if the upload of {@code segment} had no index of {@code type}. */
  static OptionalInt findChecksum(RemoteLogSegmentMetadata segment, IndexType type) {
    var entries =
        ByteBuffer.wrap(segment.customMetadata().map(CustomMetadata::value).orElse(new byte[0]));
    while (entries.remaining() >= ENTRY_BYTES) {
      int code = entries.get();
      int checksum = entries.getInt();
      if (code == TYPES.indexOf(type)) {
        return OptionalInt.of(checksum);
      }
    }
    return OptionalInt.empty();
  }

  static int computeChecksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
