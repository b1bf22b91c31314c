package io.towline.storage.log;

import io.towline.storage.segment.Segment;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;

/** What a {@link PartitionLog} needs from its store. No method blocks. */
public interface LogOwner {
  WriteAheadLog getWriteAheadLog();

  FreeSpace getSpace();

  /** Returns how many bytes must await a sync before a log bypasses the write-ahead log. */
  int getBypassBytes();

  /** Reports that a value in a log's {@link LogCheckpoint} has changed. */
  void markCheckpointStale();

  /** Reports a change of the heap that cached batches take. */
  void countCachedBytes(long deltaBytes);

  /** Requests a call of {@link PartitionLog#prepareTruncation}. */
  void scheduleTruncationRead(PartitionLog log, long offset);

  /** Requests a call of {@link PartitionLog#flushSegments}. */
  void scheduleFlush(PartitionLog log);

  /** The same, at a low priority, after an append of {@code sizeBytes}. */
  void scheduleCatchUpFlush(PartitionLog log, int sizeBytes);

  /** Requests the removal of the renamed file of a deleted segment. */
  void scheduleRemoval(Path path);

  /** Reports that the bytes of {@code segment} at {@code offset} are invalid or unreadable. */
  void scheduleRepair(PartitionLog log, Segment segment, long offset, IOException failure);
}
