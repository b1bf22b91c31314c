package io.towline.broker.tiered;

import io.towline.broker.partition.PartitionId;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.storage.EpochCache;
import io.towline.storage.remote.RemoteSegment;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stock's records in {@code __remote_log_metadata}, and the partition that each belongs in. */
final class MetadataRecords {
  private static final int FRAME_VERSION = 1;
  private static final int SEGMENT_TYPE = 0;
  private static final int UPDATE_TYPE = 1;
  private static final int NO_ABORTS_TAG = 0;
  private static final int MURMUR_SEED = 0x9747b28c;
  private static final int MURMUR_MULTIPLIER = 0x5bd1e995;

  /** One record. */
  sealed interface Event {
    RemoteSegment.Id id();
  }

  /** The start of an upload. */
  record Addition(RemoteSegment segment) implements Event {
    @Override
    public RemoteSegment.Id id() {
      return segment.id();
    }
  }

  /** A later change of state. */
  record Update(
      RemoteSegment.Id id,
      int brokerId,
      long timeMs,
      @Nullable ByteBuffer customMetadata,
      RemoteSegment.State state)
      implements Event {}

  private MetadataRecords() {}

  /** Applies MurmurHash2 to the four big-endian bytes of a hash of {@code id}. */
  static int selectPartition(PartitionId id, int partitionCount) {
    int block =
        Integer.reverseBytes(Objects.hash(id.topicId().low(), id.topicId().high(), id.index()))
            * MURMUR_MULTIPLIER;
    int hash = MURMUR_SEED ^ Integer.BYTES;
    hash = (hash * MURMUR_MULTIPLIER) ^ ((block ^ (block >>> 24)) * MURMUR_MULTIPLIER);
    hash = (hash ^ (hash >>> 13)) * MURMUR_MULTIPLIER;
    return ((hash ^ (hash >>> 15)) & Integer.MAX_VALUE) % partitionCount;
  }

  /** Returns the record that gives {@code segment} its state. */
  static ByteBuffer encodeState(RemoteSegment segment) {
    boolean isAddition = segment.state() == RemoteSegment.State.COPY_STARTED;
    var writer = new WireWriter();
    writer.writeUnsignedVarint(FRAME_VERSION);
    writer.writeUnsignedVarint(isAddition ? SEGMENT_TYPE : UPDATE_TYPE);
    writer.writeUnsignedVarint(0);
    writeId(writer, segment.id());
    if (isAddition) {
      writer.writeLong(segment.baseOffset());
      writer.writeLong(segment.endOffset() - 1);
      writer.writeInt(segment.brokerId());
      writer.writeLong(segment.maxTimestamp());
      writer.writeLong(segment.eventTimeMs());
      writer.writeLength(segment.epochs().entries().size(), true);
      for (EpochCache.Entry entry : segment.epochs().entries()) {
        writer.writeInt(entry.epoch());
        writer.writeLong(entry.startOffset());
        writer.writeUnsignedVarint(0);
      }
      writer.writeInt(segment.sizeBytes());
    } else {
      writer.writeInt(segment.brokerId());
      writer.writeLong(segment.eventTimeMs());
    }
    ByteBuffer custom = segment.customMetadata();
    writer.writeLength(custom == null ? -1 : custom.remaining(), true);
    if (custom != null) {
      writer.writeRaw(custom.duplicate());
    }
    writer.writeByte(segment.state().getCode());
    boolean hasTag = isAddition && !segment.hasAborts();
    writer.writeUnsignedVarint(hasTag ? 1 : 0);
    if (hasTag) {
      int start = writer.beginTaggedField(NO_ABORTS_TAG);
      writer.writeBoolean(true);
      writer.endTaggedField(start);
    }
    return writer.toBuffer();
  }

  /**
   * Returns null for a type that describes no segment.
   *
   * @throws MalformedInputException if {@code value} is no such record
   */
  static @Nullable Event decodeEvent(ByteBuffer value) {
    var reader = new WireReader(value);
    int frameVersion = reader.readUnsignedVarint();
    int type = reader.readUnsignedVarint();
    int version = reader.readUnsignedVarint();
    if (frameVersion != FRAME_VERSION || version != 0) {
      throw new MalformedInputException(
          "Unknown frameVersion=%d or version=%d".formatted(frameVersion, version));
    }
    return switch (type) {
      case SEGMENT_TYPE -> new Addition(readSegment(reader));
      case UPDATE_TYPE ->
          new Update(
              readId(reader),
              reader.readInt(),
              reader.readLong(),
              readCustomMetadata(reader),
              readState(reader));
      default -> null;
    };
  }

  private static RemoteSegment readSegment(WireReader reader) {
    RemoteSegment.Id id = readId(reader);
    long baseOffset = reader.readLong();
    long endOffset = reader.readLong() + 1;
    int brokerId = reader.readInt();
    long maxTimestamp = reader.readLong();
    long eventTimeMs = reader.readLong();
    var startOffsets = new TreeMap<Integer, Long>();
    for (int count = reader.readLength(true); count > 0; count--) {
      startOffsets.put(reader.readInt(), reader.readLong());
      reader.skipTaggedFields();
    }
    EpochCache epochs = EpochCache.EMPTY;
    for (var entry : startOffsets.entrySet()) {
      epochs = epochs.assign(entry.getKey(), entry.getValue());
    }
    int sizeBytes = reader.readInt();
    ByteBuffer custom = readCustomMetadata(reader);
    RemoteSegment.State state = readState(reader);
    boolean hasAborts = true;
    for (int count = reader.readUnsignedVarint(); count > 0; count--) {
      int tag = reader.readUnsignedVarint();
      var field = new WireReader(reader.readSlice(reader.readUnsignedVarint()));
      hasAborts &= tag != NO_ABORTS_TAG || !field.readBoolean();
    }
    return new RemoteSegment(
        id,
        baseOffset,
        endOffset,
        maxTimestamp,
        sizeBytes,
        epochs,
        hasAborts,
        state,
        brokerId,
        eventTimeMs,
        custom);
  }

  private static void writeId(WireWriter writer, RemoteSegment.Id id) {
    writer.writeString(id.topic(), true);
    writer.writeUuid(id.topicId());
    writer.writeInt(id.partition());
    writer.writeUnsignedVarint(0);
    writer.writeUuid(id.segmentId());
    writer.writeUnsignedVarint(0);
  }

  private static RemoteSegment.Id readId(WireReader reader) {
    String topic = reader.readString(true);
    Uuid topicId = reader.readUuid();
    int partition = reader.readInt();
    reader.skipTaggedFields();
    Uuid segmentId = reader.readUuid();
    reader.skipTaggedFields();
    return new RemoteSegment.Id(topic, topicId, partition, segmentId);
  }

  private static @Nullable ByteBuffer readCustomMetadata(WireReader reader) {
    return reader.skipNullLength(true) ? null : ByteBuffer.wrap(reader.readBytes(true));
  }

  private static RemoteSegment.State readState(WireReader reader) {
    byte value = reader.readByte();
    return Stream.of(RemoteSegment.State.values())
        .filter(state -> state.getCode() == value)
        .findFirst()
        .orElseThrow(() -> new MalformedInputException("Unknown segment state=" + value));
  }
}
