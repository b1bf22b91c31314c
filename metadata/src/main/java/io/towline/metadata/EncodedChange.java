package io.towline.metadata;

import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A reusable view of a PartitionChangeRecord's bytes, which creates no object for a field. It
 * accepts only the usual encoding, and leaves every other value to the record's codec.
 */
final class EncodedChange {
  static final int ISR = 0;
  static final int LEADER = 1;
  static final int REPLICAS = 2;
  static final int REMOVING_REPLICAS = 3;
  static final int ADDING_REPLICAS = 4;
  static final int RECOVERY_STATE = 5;
  static final int ELR = 6;
  static final int LAST_KNOWN_ELR = 7;
  static final int DIRECTORIES = 8;

  private static final int FRAME_VERSION = 1;
  private static final int RECORD_TYPE = 5;
  private static final int MAX_VERSION = 2;
  private static final int INDEX_POSITION = 3;
  private static final int TOPIC_ID_POSITION = INDEX_POSITION + Integer.BYTES;
  private static final int UUID_BYTES = 16;
  private static final int TAG_COUNT_POSITION = TOPIC_ID_POSITION + UUID_BYTES;
  private static final int MAX_BYTES = 320;

  /** The first record version with each tag. */
  private static final int[] MIN_VERSIONS = {0, 0, 0, 0, 0, 0, 2, 2, 1};

  private final byte[] bytes = new byte[MAX_BYTES];
  private final ByteBuffer view = ByteBuffer.wrap(bytes);

  /** The position of each tag's value, or 0 if it is absent. */
  private final int[] positions = new int[MIN_VERSIONS.length];

  private Uuid topicId = Uuid.ZERO;

  /** Returns whether the remaining bytes of {@code value} are such a record, and then views it. */
  boolean tryParse(ByteBuffer value) {
    int length = value.remaining();
    if (length <= TAG_COUNT_POSITION
        || length > MAX_BYTES
        || value.get(value.position() + 1) != RECORD_TYPE) {
      return false;
    }
    value.get(value.position(), bytes, 0, length);
    int version = bytes[2];
    if (bytes[0] != FRAME_VERSION || version < 0 || version > MAX_VERSION) {
      return false;
    }
    Arrays.fill(positions, 0);
    int position = TAG_COUNT_POSITION + 1;
    int previousTag = -1;
    // A varint of several bytes reads as a negative number.
    for (int count = bytes[TAG_COUNT_POSITION]; count != 0; count--) {
      if (count < 0 || position + 2 >= length) {
        return false;
      }
      int tag = bytes[position++];
      int sizeBytes = bytes[position++];
      if (tag <= previousTag || tag >= positions.length || version < MIN_VERSIONS[tag]) {
        return false;
      }
      positions[tag] = position;
      if (sizeBytes <= 0 || sizeBytes != computeSizeBytes(tag)) {
        return false;
      }
      previousTag = tag;
      position += sizeBytes;
    }
    topicId = readUuid(TOPIC_ID_POSITION);
    return position == length;
  }

  Uuid getTopicId() {
    return topicId;
  }

  int getIndex() {
    return view.getInt(INDEX_POSITION);
  }

  boolean has(int tag) {
    return positions[tag] != 0;
  }

  /** Returns the length of the list with {@code tag}. */
  int getLength(int tag) {
    return bytes[positions[tag]] - 1;
  }

  int getBrokerId(int tag, int index) {
    return view.getInt(positions[tag] + 1 + index * Integer.BYTES);
  }

  Uuid getDirectory(int index) {
    return readUuid(positions[DIRECTORIES] + 1 + index * UUID_BYTES);
  }

  int getLeader() {
    return has(LEADER) ? view.getInt(positions[LEADER]) : PartitionChangeRecord.NO_LEADER_CHANGE;
  }

  int getRecoveryState(int fallback) {
    return has(RECOVERY_STATE) ? bytes[positions[RECOVERY_STATE]] : fallback;
  }

  private int computeSizeBytes(int tag) {
    return switch (tag) {
      case LEADER -> Integer.BYTES;
      case RECOVERY_STATE -> Byte.BYTES;
      case DIRECTORIES -> 1 + getLength(tag) * UUID_BYTES;
      default -> 1 + getLength(tag) * Integer.BYTES;
    };
  }

  private Uuid readUuid(int position) {
    return new Uuid(view.getLong(position), view.getLong(position + Long.BYTES));
  }
}
