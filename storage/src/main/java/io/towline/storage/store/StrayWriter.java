package io.towline.storage.store;

import io.towline.storage.disk.Disk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.space.FreeSpace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies logs of one store to stray directories, and resolves temporary ones. Thread-safe. */
public final class StrayWriter {
  private static final Logger LOG = LoggerFactory.getLogger(StrayWriter.class);

  private final Disk disk;
  private final StoreConfig config;
  private final FreeSpace space;
  private final FileRemover remover;
  private final StoreWorkers workers;

  /** Each log waits for its copy before it changes again. */
  private final Queue<StrayCopy> strayCopies = new ConcurrentLinkedQueue<>();

  private final Queue<StrayCopy> redundantStrays = new ConcurrentLinkedQueue<>();

  /** At most one for each temporary stray. */
  private final Queue<StrayComparison> strayComparisons = new ConcurrentLinkedQueue<>();

  private final AtomicLong temporaryStrayBytes = new AtomicLong();

  StrayWriter(
      Disk disk, StoreConfig config, FreeSpace space, FileRemover remover, StoreWorkers workers) {
    this.disk = disk;
    this.config = config;
    this.space = space;
    this.remover = remover;
    this.workers = workers;
  }

  /**
   * Starts to copy the records of {@code log} from {@code offset} on to a stray directory, in the
   * background.
   */
  public StrayCopy copyToStray(PartitionLog log, long offset, String reason) {
    return scheduleCopy(new StrayCopy(log, offset, reason));
  }

  /** Starts to copy all of {@code log} to a stray that {@link #removeStray} later removes. */
  public StrayCopy copyToTemporaryStray(PartitionLog log) {
    return scheduleCopy(new StrayCopy(log, log.getStartOffset(), null));
  }

  /** Removes the directory of a temporary {@code copy}, in the background. */
  public void removeStray(StrayCopy copy) {
    var _ = copy.cancel();
    redundantStrays.add(copy);
    workers.signalStrayWriter();
  }

  /**
   * Leaves a durable, temporary {@code copy} to the operator, and ends its reservation of space.
   */
  public void keepStray(StrayCopy copy) {
    LOG.error(
        "Keeping {}: the leader of its partition may lack some of its committed records",
        copy.getDirectory());
    temporaryStrayBytes.addAndGet(-copy.getSizeBytes());
  }

  /** Removes or keeps a temporary stray as {@code comparison} decides, in the background. */
  public void compareStray(StrayComparison comparison) {
    strayComparisons.add(comparison);
    workers.signalStrayWriter();
  }

  private StrayCopy scheduleCopy(StrayCopy copy) {
    strayCopies.add(copy);
    workers.signalStrayWriter();
    return copy;
  }

  /** Completes the copies that {@link #copyToStray} has started, and resolves temporary ones. */
  void writeCopies() throws IOException {
    for (StrayCopy copy = strayCopies.poll();
        copy != null && !workers.isStopping();
        copy = strayCopies.poll()) {
      copy.writeFiles(disk, space, temporaryStrayBytes.get(), workers::isStopping);
      temporaryStrayBytes.addAndGet(
          copy.isTemporary() && copy.isDurable() ? copy.getSizeBytes() : 0);
    }
    // One at a time, because followers wait for the copies.
    StrayComparison comparison = strayComparisons.poll();
    if (comparison != null) {
      if (comparison.isRedundant(disk, config.compactionBufferBytes(), workers::isStopping)) {
        removeStray(comparison.getStray());
      } else {
        keepStray(comparison.getStray());
      }
      workers.signalStrayWriter();
    }
    for (StrayCopy copy = redundantStrays.poll(); copy != null; copy = redundantStrays.poll()) {
      temporaryStrayBytes.addAndGet(copy.isDurable() ? -copy.getSizeBytes() : 0);
      Path stray = copy.getDirectory();
      // An operator may have moved it.
      if (stray != null && disk.exists(stray)) {
        remover.addPath(DirectoryNames.renameToDeleted(disk, stray));
        workers.signalRemover();
      }
    }
  }
}
