package io.towline.broker.latency;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** Reads the kernel's processor time counters. Not thread-safe. */
public final class ProcessorCounters {
  private static final int IDLE_INDEX = 3;
  private static final int IO_WAIT_INDEX = 4;

  /** The counters after this one overlap with earlier ones. */
  private static final int STEAL_INDEX = 7;

  private static final double MIN_IDLE_FRACTION = 0.05;

  /**
   * Healthy virtual machines reached 20%. See
   * journal/decisions/controller/overload-and-suspicion.md.
   */
  private static final double MAX_STEAL_FRACTION = 0.22;

  private final Path statFile;
  private final long[] previousTicks = new long[STEAL_INDEX + 1];

  /** Reads {@code statFile}, which has the format of {@code /proc/stat}. */
  public ProcessorCounters(Path statFile) {
    this.statFile = statFile;
  }

  /**
   * Returns whether the processors were saturated since the last call, or a hypervisor took much of
   * their time. It returns false where the file is hidden.
   */
  public boolean checkContention() {
    String[] fields;
    try (BufferedReader reader = Files.newBufferedReader(statFile)) {
      fields = Objects.requireNonNullElse(reader.readLine(), "").split(" +", -1);
    } catch (IOException _) {
      return false;
    }
    // A container runtime masks a file by mounting /dev/null on it.
    if (fields.length <= previousTicks.length) {
      return false;
    }
    double[] elapsedTicks = new double[previousTicks.length];
    for (int index = 0; index < previousTicks.length; index++) {
      long ticks = Long.parseLong(fields[index + 1]);
      elapsedTicks[index] = (double) (ticks - previousTicks[index]);
      previousTicks[index] = ticks;
    }
    double totalTicks = Arrays.stream(elapsedTicks).sum();
    return elapsedTicks[IDLE_INDEX] + elapsedTicks[IO_WAIT_INDEX] < MIN_IDLE_FRACTION * totalTicks
        || elapsedTicks[STEAL_INDEX] > MAX_STEAL_FRACTION * totalTicks;
  }
}
