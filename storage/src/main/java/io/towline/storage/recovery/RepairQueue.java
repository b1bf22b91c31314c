package io.towline.storage.recovery;

import io.towline.storage.disk.Disk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments of one store in which a read has failed, until each is repaired. Thread-safe. */
public final class RepairQueue {
  private static final Logger LOG = LoggerFactory.getLogger(RepairQueue.class);

  private final Map<Segment, SegmentRepair> repairs = new ConcurrentHashMap<>();
  private final Disk disk;
  private final Runnable additionListener;
  private final BooleanSupplier isCanceled;
  private volatile Function<PartitionLog, List<RemoteCopy>> copyFinder = _ -> List.of();

  public RepairQueue(Disk disk, Runnable additionListener, BooleanSupplier isCanceled) {
    this.disk = disk;
    this.isCanceled = isCanceled;
    this.additionListener = additionListener;
  }

  public void setCopyFinder(Function<PartitionLog, List<RemoteCopy>> finder) {
    copyFinder = finder;
  }

  public List<RemoteCopy> findCopies(PartitionLog log) {
    return copyFinder.apply(log);
  }

  public void addSegment(PartitionLog log, Segment segment, long offset, IOException failure) {
    if (repairs.putIfAbsent(segment, new SegmentRepair(disk, log, segment, offset, isCanceled))
        == null) {
      LOG.warn(
          "Repairing {}: the read at offset={} failed: {}",
          segment.getPath(),
          offset,
          failure.getMessage());
      additionListener.run();
    }
  }

  /** Makes one attempt on each segment. One thread calls it at a time. */
  public void attemptRepairs() throws IOException {
    // A repair can depend on those of its log's later segments.
    var entries = new ArrayList<>(Map.copyOf(repairs).entrySet());
    entries.sort(Comparator.comparingLong(entry -> -entry.getKey().getBaseOffset()));
    for (var entry : entries) {
      if (!isCanceled.getAsBoolean() && entry.getValue().attemptRepair(copyFinder)) {
        repairs.remove(entry.getKey());
      }
    }
  }
}
