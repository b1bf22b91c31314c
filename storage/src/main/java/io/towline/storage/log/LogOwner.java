package io.towline.storage.log;

import io.towline.storage.segment.Segment;
import io.towline.storage.wal.WriteAheadLog;
import java.io.IOException;

/** What a {@link PartitionLog} needs from its store. No method blocks. */
public interface LogOwner {
  WriteAheadLog getWriteAheadLog();

  /** Returns how many bytes must await a sync before a log bypasses the write-ahead log. */
  int getBypassBytes();

  /** Reports that a value in a log's {@link LogCheckpoint} has changed. */
  void markCheckpointStale();

  void countAppendedBytes(int sizeBytes);

  /** Requests a call of {@link PartitionLog#flushSegments}. */
  void scheduleFlush(PartitionLog log);

  /** Reports that the bytes of {@code segment} at {@code offset} are invalid or unreadable. */
  void scheduleRepair(PartitionLog log, Segment segment, long offset, IOException failure);
}
