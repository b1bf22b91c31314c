package io.towline.storage.recovery;

import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.CompactionProgress;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.RemotePrefix;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.WalPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a store's segments durably hold, and where the write-ahead log continues from there.
 *
 * @param brokerEpoch the epoch under which nothing durable was lost, or {@link #NO_BROKER_EPOCH}
 * @param previousBrokerEpoch an epoch that is still valid, because the broker has not yet stored
 *     {@code brokerEpoch} in all directories, or {@link #NO_BROKER_EPOCH}
 * @param isClosed whether the store was shut down cleanly
 * @param deletedLogs deleted logs whose directories may still have their original names
 * @param directoryIds all log directories of the broker, in the order of {@code log.dirs}; empty if
 *     unknown
 */
public record Checkpoint(
    long brokerEpoch,
    long previousBrokerEpoch,
    boolean isClosed,
    WalPosition walStart,
    List<LogCheckpoint> entries,
    List<LogIdentity> deletedLogs,
    List<Uuid> directoryIds) {
  public static final String FILE_NAME = "towline-checkpoint";
  public static final long NO_BROKER_EPOCH = -1;

  /** By their codes in the file. */
  private static final List<LogOrigin> ORIGINS =
      List.of(LogOrigin.OWN, LogOrigin.ADOPTED, LogOrigin.MISSING_SEGMENTS);

  public void write(Disk disk, Path directory) throws IOException {
    disk.replace(directory.resolve(FILE_NAME), ChecksummedFile.encode(this::writeBody));
  }

  /** Returns the checkpoint, or nothing if it is absent or damaged. */
  public static Optional<Checkpoint> read(Disk disk, Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    return disk.exists(path)
        ? ChecksummedFile.read(disk, path).map(Checkpoint::readBody)
        : Optional.empty();
  }

  private void writeBody(WireWriter writer) {
    writer.writeLong(brokerEpoch);
    writer.writeBoolean(isClosed);
    writer.writeLong(walStart.salt());
    writer.writeLong(walStart.sequence());
    writer.writeByte(walStart.fileIndex());
    writer.writeInt(entries.size());
    for (LogCheckpoint entry : entries) {
      entry.identity().write(writer);
      entry.flushed().write(writer);
      writer.writeLong(entry.highWatermark());
      writer.writeLong(entry.compaction().cleanOffset());
      writer.writeLong(entry.compaction().tombstoneOffset());
      writer.writeLong(entry.compaction().tombstoneTimeMs());
    }
    entries.forEach(entry -> writer.writeByte(ORIGINS.indexOf(entry.origin())));
    writer.writeInt(deletedLogs.size());
    deletedLogs.forEach(identity -> identity.write(writer));
    writer.writeInt(directoryIds.size());
    directoryIds.forEach(writer::writeUuid);
    writer.writeLong(previousBrokerEpoch);
    entries.forEach(entry -> writeEpochs(writer, entry.epochs()));
    for (int index = 0; index < entries.size(); index++) {
      if (!entries.get(index).remotePrefix().equals(RemotePrefix.NONE)) {
        writer.writeBoolean(true);
        writer.writeInt(index);
        entries.get(index).remotePrefix().writeTo(writer);
      }
    }
    writer.writeBoolean(false);
    entries.forEach(entry -> writer.writeVarlong(entry.startStateOffset()));
    entries.forEach(entry -> writer.writeVarlong(entry.matchedEpoch().encodeStoredValue()));
  }

  private static void writeEpochs(WireWriter writer, EpochCache epochs) {
    writer.writeVarint(epochs.entries().size());
    for (EpochCache.Entry entry : epochs.entries()) {
      writer.writeVarint(entry.epoch());
      writer.writeVarlong(entry.startOffset());
    }
  }

  private static EpochCache readEpochs(WireReader reader) {
    var entries = new ArrayList<EpochCache.Entry>();
    for (int count = reader.readVarint(); count > 0; count--) {
      entries.add(new EpochCache.Entry(reader.readVarint(), reader.readVarlong()));
    }
    return new EpochCache(entries);
  }

  private static Checkpoint readBody(WireReader reader) {
    long brokerEpoch = reader.readLong();
    boolean isClosed = reader.readBoolean();
    var walStart = new WalPosition(reader.readLong(), reader.readLong(), reader.readByte());
    var entries = new ArrayList<LogCheckpoint>();
    for (int count = reader.readInt(); count > 0; count--) {
      entries.add(
          new LogCheckpoint(
              LogIdentity.read(reader),
              Revision.read(reader),
              reader.readLong(),
              new CompactionProgress(reader.readLong(), reader.readLong(), reader.readLong()),
              LogOrigin.OWN,
              EpochCache.EMPTY));
    }
    var deletedLogs = new ArrayList<LogIdentity>();
    // Release 0.1.0 ends the file here, and ignores what follows.
    if (reader.remaining() > 0) {
      entries.replaceAll(entry -> entry.withOrigin(ORIGINS.get(reader.readByte())));
      for (int count = reader.readInt(); count > 0; count--) {
        deletedLogs.add(LogIdentity.read(reader));
      }
    }
    var directoryIds = new ArrayList<Uuid>();
    // Release 0.2.0 ends the file here, and ignores what follows.
    for (int count = reader.remaining() > 0 ? reader.readInt() : 0; count > 0; count--) {
      directoryIds.add(reader.readUuid());
    }
    long previousBrokerEpoch = reader.remaining() > 0 ? reader.readLong() : NO_BROKER_EPOCH;
    if (reader.remaining() > 0) {
      entries.replaceAll(entry -> entry.withEpochs(readEpochs(reader)));
    }
    // Release 0.3.0 ends the file here, and ignores what follows.
    while (reader.remaining() > 0 && reader.readBoolean()) {
      int index = reader.readInt();
      entries.set(index, entries.get(index).withRemotePrefix(RemotePrefix.readFrom(reader)));
    }
    // Release 0.4.0 ends the file here, and ignores what follows.
    if (reader.remaining() > 0) {
      entries.replaceAll(entry -> entry.withStartStateOffset(reader.readVarlong()));
    }
    if (reader.remaining() > 0) {
      entries.replaceAll(
          entry -> entry.withMatchedEpoch(MatchedEpoch.decodeStoredValue(reader.readVarlong())));
    }
    return new Checkpoint(
        brokerEpoch, previousBrokerEpoch, isClosed, walStart, entries, deletedLogs, directoryIds);
  }
}
