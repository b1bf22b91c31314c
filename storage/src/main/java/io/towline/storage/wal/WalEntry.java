package io.towline.storage.wal;

import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.storage.CorruptLogException;
import io.towline.storage.Revision;
import java.nio.ByteBuffer;

/** One change in the write-ahead log. */
public sealed interface WalEntry {
  byte CREATE = 0;
  byte DELETE = 1;
  byte APPEND = 2;
  byte REMOVE = 3;
  byte FLUSH = 4;

  /**
   * The version of an {@link Append} that holds a log's start state in place of batches. Release
   * 0.1.0 skips such an entry, but would fail on a new type.
   */
  long START_STATE_VERSION = -1;

  /** The version of an {@link Append} that holds a log's remote prefix in place of batches. */
  long REMOTE_PREFIX_VERSION = -2;

  /** The version of an {@link Append} that holds a log's matched epoch in place of batches. */
  long MATCHED_EPOCH_VERSION = -3;

  record Create(LogIdentity identity) implements WalEntry {}

  record Delete(long logId) implements WalEntry {}

  /** The change with number {@code version} appended {@code batches}. */
  record Append(long logId, long version, ByteBuffer batches) implements WalEntry {}

  /** A truncation, prefix deletion or restart resulted in {@code revision}. */
  record Remove(long logId, Revision revision, boolean isRestart) implements WalEntry {}

  /** The segments durably hold {@code revision}, which supersedes the entries up to it. */
  record Flush(long logId, Revision revision) implements WalEntry {}

  static void write(WireWriter writer, WalEntry entry) {
    switch (entry) {
      case Create(LogIdentity identity) -> {
        writer.writeByte(CREATE);
        identity.write(writer);
      }
      case Delete(long logId) -> {
        writer.writeByte(DELETE);
        writer.writeVarlong(logId);
      }
      case Append(long logId, long version, ByteBuffer batches) -> {
        writer.writeByte(APPEND);
        writer.writeVarlong(logId);
        writer.writeVarlong(version);
        writer.writeVarint(batches.remaining());
        writer.writeRaw(batches);
      }
      case Remove(long logId, Revision revision, boolean isRestart) -> {
        writer.writeByte(REMOVE);
        writer.writeVarlong(logId);
        revision.write(writer);
        writer.writeBoolean(isRestart);
      }
      case Flush(long logId, Revision revision) -> {
        writer.writeByte(FLUSH);
        writer.writeVarlong(logId);
        revision.write(writer);
      }
    }
  }

  static WalEntry read(WireReader reader) throws CorruptLogException {
    byte type = reader.readByte();
    return switch (type) {
      case CREATE -> new Create(LogIdentity.read(reader));
      case DELETE -> new Delete(reader.readVarlong());
      case APPEND ->
          new Append(
              reader.readVarlong(), reader.readVarlong(), reader.readSlice(reader.readVarint()));
      case REMOVE -> new Remove(reader.readVarlong(), Revision.read(reader), reader.readBoolean());
      case FLUSH -> new Flush(reader.readVarlong(), Revision.read(reader));
      default -> throw new CorruptLogException("Write-ahead log entry has unknown type=" + type);
    };
  }
}
