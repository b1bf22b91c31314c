package io.towline.bench.quorum;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives each node's listener one FIFO queue for both directions, as an HTB class on the loopback
 * device. A packet occupies it for {@code link.packet.us} plus its size at {@code link.mbit.s}.
 * Only the node that accepted a connection is charged for it. A class's minor number is the node
 * id.
 */
record ShapedLinks(Workload workload) {
  record Counters(long packetCount, long sizeBytes) {
    static final Counters ZERO = new Counters(0, 0);

    Counters add(Counters other, int factor) {
      return new Counters(
          packetCount + factor * other.packetCount, sizeBytes + factor * other.sizeBytes);
    }
  }

  /** The traffic of each link, averaged over the intervals between begin and end. */
  final class Meter {
    private final Map<Integer, Counters> totals = new TreeMap<>();
    private long elapsedNanos;
    private int intervalCount;

    void beginInterval() {
      addReading(-1);
    }

    void endInterval() {
      addReading(1);
      intervalCount++;
    }

    /** Adds the figures of the busiest link, and the utilization of the busiest broker's. */
    void putFigures(Figures figures, String prefix) {
      totals.entrySet().stream()
          .max(Comparator.comparingDouble(link -> getBusyPercent(link.getValue())))
          .ifPresent(link -> {
            Counters counters = link.getValue();
            figures.put(prefix + "link_node_id", link.getKey());
            figures.put(prefix + "link_busy_percent", getBusyPercent(counters));
            figures.put(prefix + "link_packet_count", counters.packetCount / intervalCount);
            figures.put(
                prefix + "link_packets_per_second", counters.packetCount * 1e9 / elapsedNanos);
            figures.put(
                prefix + "link_mib", Figures.toMebibytes(counters.sizeBytes / intervalCount));
          });
      totals.entrySet().stream()
          .filter(link -> link.getKey() >= Simulation.FIRST_BROKER_ID)
          .mapToDouble(link -> getBusyPercent(link.getValue()))
          .max()
          .ifPresent(percent -> figures.put(prefix + "broker_link_busy_percent", percent));
    }

    private double getBusyPercent(Counters counters) {
      double busyMicros =
          counters.packetCount * workload.getDouble("link.packet.us")
              + 8.0 * counters.sizeBytes / workload.getInt("link.mbit.s");
      return 100 * busyMicros / (elapsedNanos / 1e3);
    }

    private void addReading(int factor) {
      if (!isEnabled()) {
        return;
      }
      elapsedNanos += factor * System.nanoTime();
      for (JsonNode queue : runCommand("tc", "-json", "-stats", "qdisc", "show", "dev", "lo")) {
        if (queue.has("parent")) {
          int nodeId = Integer.parseInt(queue.get("parent").asText().substring("1:".length()), 16);
          var reading = new Counters(queue.get("packets").asLong(), queue.get("bytes").asLong());
          totals.put(nodeId, totals.getOrDefault(nodeId, Counters.ZERO).add(reading, factor));
        }
      }
    }
  }

  /** HTB stores a packet's overhead in 16 bits. */
  private static final int MAX_OVERHEAD_BYTES = 0xffff;

  boolean isEnabled() {
    return workload.getInt("link.mbit.s") > 0;
  }

  Meter createMeter() {
    return new Meter();
  }

  /**
   * Brings the loopback device up. It must be down, which shows that the network namespace is new.
   */
  void enableLoopback() {
    if (!runCommand("ip", "-json", "link", "show", "lo")
        .at("/0/operstate")
        .asText()
        .equals("DOWN")) {
      throw new IllegalArgumentException(
          "link.mbit.s=%d needs a new network namespace; use bench/quorum-load"
              .formatted(workload.getInt("link.mbit.s")));
    }
    runCommand("ip", "link", "set", "lo", "up", "mtu", "60000");
  }

  /**
   * Creates the queues, which also apply to open connections. Call {@link #enableLoopback} first.
   */
  void createQueues(Map<Integer, InetSocketAddress> listeners, Path outputDirectory)
      throws IOException {
    int rateMbit = workload.getInt("link.mbit.s");
    long overheadBytes = Math.round(workload.getDouble("link.packet.us") * rateMbit / 8);
    if (overheadBytes > MAX_OVERHEAD_BYTES) {
      throw new IllegalArgumentException(
          "link.packet.us equals %d bytes at link.mbit.s=%d; the maximum is %d"
              .formatted(overheadBytes, rateMbit, MAX_OVERHEAD_BYTES));
    }
    var commands = new ArrayList<>(List.of("qdisc add dev lo root handle 1: htb"));
    String filter = "filter add dev lo parent 1: protocol ip prio 1 ";
    // Tables 1 and 2 are hashed by the last byte of the source and of the destination address.
    for (int table = 1; table <= 2; table++) {
      commands.add(filter + "handle %d: u32 divisor 256".formatted(table));
      commands.add(
          filter
              + "u32 ht 800: match u32 0 0 hashkey mask 0xff at %d link %d:"
                  .formatted(table == 1 ? 12 : 16, table));
    }
    listeners.forEach((nodeId, listener) -> {
      commands.add(
          "class add dev lo parent 1: classid 1:%x htb rate %dmbit overhead %d burst 400k cburst 400k quantum 60000"
              .formatted(nodeId, rateMbit, overheadBytes));
      commands.add("qdisc add dev lo parent 1:%x pfifo limit 20000".formatted(nodeId));
      int bucket = Byte.toUnsignedInt(listener.getAddress().getAddress()[3]);
      String host = listener.getAddress().getHostAddress();
      commands.add(
          filter
              + "u32 ht 1:%x: match ip src %s match ip sport %d 0xffff flowid 1:%x"
                  .formatted(bucket, host, listener.getPort(), nodeId));
      commands.add(
          filter
              + "u32 ht 2:%x: match ip dst %s match ip dport %d 0xffff flowid 1:%x"
                  .formatted(bucket, host, listener.getPort(), nodeId));
    });
    runCommand(
        "tc", "-batch", Files.write(outputDirectory.resolve("links.tc"), commands).toString());
  }

  /** Returns the command's output, which must be JSON or empty. */
  private static JsonNode runCommand(String... command) {
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      var output = new String(process.getInputStream().readAllBytes(), UTF_8);
      int status = process.onExit().join().exitValue();
      if (status != 0) {
        throw new IllegalStateException(
            "'%s' exited with status %d".formatted(String.join(" ", command), status));
      }
      return new ObjectMapper().readTree(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
