package io.towline.bench.harness;

import io.towline.storage.disk.Disk;
import io.towline.testkit.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the resource use of a running process. */
public final class ProcessUsage {
  private ProcessUsage() {}

  /** Returns user plus system time. */
  public static double getCpuSeconds(long pid) {
    return ProcessHandle.of(pid)
            .flatMap(process -> process.info().totalCpuDuration())
            .orElseThrow()
            .toNanos()
        / 1e9;
  }

  /** Forces a full collection, and writes the class histogram to {@code histogramFile}. */
  public static long measureLiveHeapBytes(long pid, Path histogramFile) throws IOException {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
            Long.toString(pid),
            "GC.class_histogram");
    String histogram =
        ChildProcess.run(command, Disk.getParent(histogramFile)).requireSuccess().strip();
    Files.writeString(histogramFile, histogram);
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
  }

  public static long getResidentBytes(long pid) {
    try (var lines = Files.lines(Path.of("/proc", Long.toString(pid), "status"))) {
      String line =
          lines.filter(candidate -> candidate.startsWith("VmRSS:")).findFirst().orElseThrow();
      return Long.parseLong(line.replaceAll("\\D", "")) << 10;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
