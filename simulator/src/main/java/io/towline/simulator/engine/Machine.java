package io.towline.simulator.engine;

import io.towline.simulator.disk.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A host with one disk and one wall clock, which runs at most one process at a time. */
public final class Machine {
  /** A memory file system, which a power loss empties. */
  public static final Path MEMORY_DIRECTORY = Path.of("/memory");

  private static final long INITIAL_WALL_CLOCK_MS = 1_800_000_000_000L;

  private final Scheduler scheduler;
  private final int id;
  private final MemoryDisk disk = new MemoryDisk();
  private @Nullable SimulatedProcess process;
  private long wallClockOffsetMs = INITIAL_WALL_CLOCK_MS;
  private long diskLatencyUs = 500;
  private long diskStallEndUs;
  private long linkDelayUs;
  private boolean isPoweredOff;

  Machine(Scheduler scheduler, int id) {
    this.scheduler = scheduler;
    this.id = id;
  }

  public int getId() {
    return id;
  }

  public String getHostName() {
    return "node" + id;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public MemoryDisk getDisk() {
    return disk;
  }

  public @Nullable SimulatedProcess findProcess() {
    return process;
  }

  /** Returns whether packets to this machine vanish, instead of being refused. */
  public boolean isPoweredOff() {
    return isPoweredOff;
  }

  public long getWallClockMs() {
    return scheduler.getNowMs() + wallClockOffsetMs;
  }

  public void shiftWallClock(long deltaMs) {
    wallClockOffsetMs += deltaMs;
  }

  public void setDiskLatencyUs(long diskLatencyUs) {
    this.diskLatencyUs = diskLatencyUs;
  }

  public void addDiskLatencyUs(long deltaUs) {
    diskLatencyUs += deltaUs;
  }

  /** Changes the extra delay of the messages that this machine sends. */
  public void addLinkDelayUs(long deltaUs) {
    linkDelayUs += deltaUs;
  }

  long getLinkDelayUs() {
    return linkDelayUs;
  }

  /** Holds the disk work that starts within {@code durationMs}; 0 ends that for new work. */
  public void stallDisk(long durationMs) {
    diskStallEndUs = scheduler.getNowUs() + durationMs * Scheduler.MICROS_PER_MS;
  }

  /** Returns how long a write and sync that starts now takes. */
  public long drawDiskDelayUs() {
    return Math.max(0, diskStallEndUs - scheduler.getNowUs())
        + scheduler.getRandom().nextLong(diskLatencyUs / 2, diskLatencyUs * 3 / 2 + 1);
  }

  public SimulatedProcess startProcess() {
    if (process != null) {
      throw new IllegalStateException(getHostName() + " already runs a process");
    }
    isPoweredOff = false;
    process = new SimulatedProcess(this);
    return process;
  }

  /** Ends the process: its connections are reset, and the page cache survives. */
  public void killProcess() {
    disk.killProcess();
    endProcess();
  }

  /** Ends the process without a word to its peers, and drops or tears unsynced writes. */
  public void losePower() {
    isPoweredOff = true;
    diskStallEndUs = 0;
    disk.losePower(scheduler.getRandom());
    try {
      disk.erase(MEMORY_DIRECTORY);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    endProcess();
  }

  private void endProcess() {
    SimulatedProcess ended = process;
    process = null;
    if (ended != null) {
      ended.end();
    }
  }
}
