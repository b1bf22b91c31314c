package io.towline.metadata.log;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Codec;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.MetadataTypes;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The value of a record in the metadata log: frame version, type, record version and body. */
public final class RecordFraming {
  private static final int FRAME_VERSION = 1;

  private RecordFraming() {}

  /** Writes {@code record} in the record version that {@code version} selects. */
  public static void write(WireWriter writer, MetadataRecord record, MetadataVersion version) {
    int type = MetadataTypes.getType(record.getClass());
    short recordVersion = selectVersion(record, version);
    writer.writeUnsignedVarint(FRAME_VERSION);
    writer.writeUnsignedVarint(type);
    writer.writeUnsignedVarint(recordVersion);
    Objects.requireNonNull(MetadataTypes.findCodec(type))
        .writeObject(writer, record, recordVersion);
  }

  /**
   * Decodes the remaining bytes of {@code value} without changing its position.
   *
   * @throws MalformedInputException if they are not exactly one record of a known type and version
   */
  public static MetadataRecord read(ByteBuffer value) {
    var reader = new WireReader(value);
    int frameVersion = reader.readUnsignedVarint();
    int type = reader.readUnsignedVarint();
    int version = reader.readUnsignedVarint();
    Codec<?> codec = MetadataTypes.findCodec(type);
    if (frameVersion != FRAME_VERSION || codec == null || !codec.supportsVersion(version)) {
      throw new MalformedInputException(
          "Unknown metadata record: frameVersion=%d, type=%d, version=%d"
              .formatted(frameVersion, type, version));
    }
    var record = (MetadataRecord) codec.read(reader, (short) version);
    if (reader.remaining() > 0) {
      throw new MalformedInputException(
          "Metadata record of type=%d has %d trailing bytes".formatted(type, reader.remaining()));
    }
    return record;
  }

  /** Returns the records of the data batches in {@code batches}, skipping control batches. */
  public static List<MetadataRecord> readBatches(ByteBuffer batches) {
    List<MetadataRecord> records = new ArrayList<>();
    for (RecordBatch batch : RecordBatch.split(batches)) {
      if (!batch.isControl()) {
        for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
          records.add(read(cursor.requireValue()));
        }
      }
    }
    return records;
  }

  private static short selectVersion(MetadataRecord record, MetadataVersion version) {
    int recordVersion =
        switch (record) {
          case PartitionChangeRecord _, PartitionRecord _ ->
              version.supportsElrFields() ? 2 : version.supportsDirectoryAssignment() ? 1 : 0;
          case RegisterBrokerRecord _ -> selectRegistrationVersion(version);
          case BrokerRegistrationChangeRecord change -> selectChangeVersion(change);
          default -> 0;
        };
    return (short) recordVersion;
  }

  private static int selectRegistrationVersion(MetadataVersion version) {
    if (version.supportsDirectoryAssignment()) {
      return version.supportsCordonedDirectories() ? 4 : 3;
    }
    return version.isAtLeast(MetadataVersion.V3_4_IV0) ? 2 : 1;
  }

  /** Returns the lowest version that holds the change, whatever the metadata version. */
  private static int selectChangeVersion(BrokerRegistrationChangeRecord change) {
    if (change.cordonedLogDirs() != null) {
      return 3;
    }
    if (!change.logDirs().isEmpty()) {
      return 2;
    }
    return change.inControlledShutdown() != 0 ? 1 : 0;
  }
}
