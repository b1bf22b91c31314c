package io.towline.raft.disk;

import io.towline.protocol.Records;
import io.towline.raft.core.model.LogView;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.SegmentEnd;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file of the log's last segment, from which a node sends recent batches without copying them.
 * Positions are computed from the in-memory tail, so {@link #findRegion} performs no I/O and any
 * thread may call it. See journal/decisions/delivery/observer-fan-out.md.
 */
public final class ActiveSegment {
  private static final Logger LOG = LoggerFactory.getLogger(ActiveSegment.class);

  /** Older bytes may have left the page cache, and sending them would then wait for the disk. */
  private static final int MAX_DISTANCE_BYTES = 4 << 20;

  /** Whole batches. The holder must run {@code releaser} once, after it has sent them. */
  public record Region(Records records, Runnable releaser) {}

  /** A file that stays open until the log has moved on and the last region is released. */
  private static final class SharedFile {
    private final DiskFile file;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    SharedFile(DiskFile file) {
      this.file = file;
    }

    boolean tryRetain() {
      return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
      if (referenceCount.decrementAndGet() == 0) {
        try {
          file.close();
        } catch (IOException e) {
          LOG.warn("Cannot close a read-only segment of the metadata log", e);
        }
      }
    }
  }

  private record State(SharedFile file, SegmentEnd end) {}

  private final Disk disk;
  private volatile @Nullable State state;

  ActiveSegment(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns the batches from the one that contains {@code fromOffset} up to the committed {@code
   * toOffset}, or null unless they are all among the latest bytes of the file.
   *
   * @param log the local log, which ends in its leader's epoch and whose tail contains {@code
   *     fromOffset}
   */
  public @Nullable Region findRegion(LogView log, long fromOffset, long toOffset) {
    State current = state;
    if (current == null) {
      return null;
    }
    SegmentEnd end = current.end;
    // Two logs that have one offset in the same epoch are equal up to it.
    if (end.epoch() != log.end().epoch()
        || end.endOffset() > log.endOffset()
        || end.endOffset() < toOffset
        || end.baseOffset() > fromOffset) {
      return null;
    }
    long distanceBytes = log.tail().getSizeBytes(fromOffset, end.endOffset());
    if (distanceBytes > MAX_DISTANCE_BYTES || !current.file.tryRetain()) {
      return null;
    }
    try {
      return new Region(
          current.file.file.getRegion(
              end.endPosition() - distanceBytes,
              (int) log.tail().getSizeBytes(fromOffset, toOffset)),
          current.file::release);
    } catch (IOException e) {
      current.file.release();
      throw new UncheckedIOException(e);
    }
  }

  /** Adopts the end of a flushed log, or closes the file if it is null. For the disk thread. */
  void setEnd(@Nullable SegmentEnd end) {
    State previous = state;
    // A follower may replace a segment by another of the same name, but not in its own epoch.
    if (previous != null
        && end != null
        && previous.end.baseOffset() == end.baseOffset()
        && previous.end.epoch() == end.epoch()) {
      state = new State(previous.file, end);
      return;
    }
    state = end == null ? null : openFile(end);
    if (previous != null) {
      previous.file.release();
    }
  }

  private @Nullable State openFile(SegmentEnd end) {
    try {
      return new State(new SharedFile(disk.openForRead(end.path())), end);
    } catch (IOException e) {
      LOG.debug("Cannot open {}, so its batches are sent from memory", end.path(), e);
      return null;
    }
  }
}
