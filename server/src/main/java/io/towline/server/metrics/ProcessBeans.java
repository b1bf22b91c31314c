package io.towline.server.metrics;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The MBeans of a process's event loops and disk traffic. For one thread at a time. */
final class ProcessBeans {
  private static final String HANDLER_IDLE =
      "kafka.server:type=KafkaRequestHandlerPool,name=RequestHandlerAvgIdlePercent";
  private static final Map<String, String> DISK_BEANS =
      Map.of("read_bytes", "linux-disk-read-bytes", "write_bytes", "linux-disk-write-bytes");

  private final long startNanos = System.nanoTime();

  /**
   * The clients' event loops do the work of stock's network and request handler threads, and never
   * block.
   */
  void addIdleRatios(Samples samples, RecentActivity recent, long busyNanos) {
    long elapsedNanos = Math.max(1, System.nanoTime() - startNanos);
    double idleRatio = Math.clamp(1 - recent.computeRate(HANDLER_IDLE, busyNanos) / 1e9, 0, 1);
    long idleNanos = Math.max(0, elapsedNanos - busyNanos);
    samples
        .addGauge(
            "network_idle_ratio",
            "The recent share of time in which the clients' event loops did not run.",
            idleRatio)
        .exportAs("kafka.network:type=SocketServer,name=NetworkProcessorAvgIdlePercent");
    samples.addAttribute(HANDLER_IDLE, "Count", idleNanos);
    samples.addAttribute(HANDLER_IDLE, "OneMinuteRate", idleRatio);
    samples.addAttribute(HANDLER_IDLE, "MeanRate", (double) idleNanos / elapsedNanos);
  }

  static void addDiskTraffic(Samples samples) {
    List<String> lines;
    try {
      lines = Files.readAllLines(Path.of("/proc/self/io"));
    } catch (IOException _) {
      // A kernel without I/O accounting lacks the file, and stock then omits the MBeans too.
      return;
    }
    for (String line : lines) {
      String[] fields = line.split(": ", 2);
      String name = DISK_BEANS.get(fields[0]);
      if (name != null) {
        samples.addAttribute(
            "kafka.server:type=KafkaServer,name=" + name, "Value", Long.parseLong(fields[1]));
      }
    }
  }
}
