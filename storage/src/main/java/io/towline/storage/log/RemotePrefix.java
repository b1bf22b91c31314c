package io.towline.storage.log;

import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.disk.ChecksummedFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The records below a log's local start offset, which only the remote store has.
 *
 * @param endOffset the local start offset for which this value was made
 * @param epochs the leader epochs from {@code startOffset} to {@code endOffset}
 * @param openTransactions those that are open at {@code endOffset}
 */
public record RemotePrefix(
    long startOffset,
    long endOffset,
    EpochCache epochs,
    List<OpenTransactions.Transaction> openTransactions) {
  public static final RemotePrefix NONE = new RemotePrefix(0, 0, EpochCache.EMPTY, List.of());

  private static final String FILE_NAME = "towline-remote-prefix";

  public RemotePrefix {
    epochs = epochs.truncateFromEnd(endOffset).truncateFromStart(startOffset);
  }

  /**
   * Whether this value has records that end where a local log starts at {@code localStartOffset}.
   */
  boolean precedesOffset(long localStartOffset) {
    return startOffset < localStartOffset && localStartOffset <= endOffset;
  }

  /** Returns this value without the records below {@code offset}. */
  public RemotePrefix deleteBelow(long offset) {
    return offset >= endOffset
        ? NONE
        : new RemotePrefix(Math.max(startOffset, offset), endOffset, epochs, openTransactions);
  }

  public static Path getPath(Path logDirectory) {
    return logDirectory.resolve(FILE_NAME);
  }

  /** Returns the content of the file at {@link #getPath}. */
  public byte[] encodeFile() {
    return ChecksummedFile.encode(this::writeTo);
  }

  public void writeTo(WireWriter writer) {
    writer.writeLong(startOffset);
    writer.writeLong(endOffset);
    writer.writeInt(epochs.entries().size());
    for (EpochCache.Entry entry : epochs.entries()) {
      writer.writeInt(entry.epoch());
      writer.writeLong(entry.startOffset());
    }
    writer.writeInt(openTransactions.size());
    for (OpenTransactions.Transaction transaction : openTransactions) {
      writer.writeLong(transaction.producerId());
      writer.writeShort(transaction.epoch());
      writer.writeLong(transaction.firstOffset());
    }
  }

  public static RemotePrefix readFrom(WireReader reader) {
    long startOffset = reader.readLong();
    long endOffset = reader.readLong();
    var entries = new ArrayList<EpochCache.Entry>();
    for (int count = reader.readInt(); count > 0; count--) {
      entries.add(new EpochCache.Entry(reader.readInt(), reader.readLong()));
    }
    var transactions = new ArrayList<OpenTransactions.Transaction>();
    for (int count = reader.readInt(); count > 0; count--) {
      transactions.add(
          new OpenTransactions.Transaction(
              reader.readLong(), reader.readShort(), reader.readLong()));
    }
    return new RemotePrefix(
        startOffset, endOffset, new EpochCache(entries), List.copyOf(transactions));
  }
}
