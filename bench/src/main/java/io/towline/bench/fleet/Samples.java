package io.towline.bench.fleet;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Latencies, each with the intended send time of its request. Thread-safe. */
final class Samples {
  @GuardedBy("this")
  private final LongArrayList intendedTimesMs = new LongArrayList();

  @GuardedBy("this")
  private final LongArrayList latenciesMs = new LongArrayList();

  /** Adds a request that was due at {@code intendedMs} and ends now. */
  void addCompletion(long intendedMs) {
    addSample(intendedMs, System.currentTimeMillis() - intendedMs);
  }

  /** Returns the sorted latencies of the requests that were due in one of {@code windows}. */
  synchronized long[] getLatenciesMs(List<Window> windows) {
    LongStream.Builder selectedMs = LongStream.builder();
    for (int index = 0; index < latenciesMs.size(); index++) {
      long intendedMs = intendedTimesMs.getLong(index);
      if (windows.stream().anyMatch(window -> window.contains(intendedMs))) {
        selectedMs.add(latenciesMs.getLong(index));
      }
    }
    return selectedMs.build().sorted().toArray();
  }

  synchronized void writeFile(Path file) throws IOException {
    try (var writer =
        new PrintWriter(
            new GZIPOutputStream(Files.newOutputStream(file)), false, StandardCharsets.UTF_8)) {
      for (int index = 0; index < latenciesMs.size(); index++) {
        writer.println(intendedTimesMs.getLong(index) + "," + latenciesMs.getLong(index));
      }
    }
  }

  void addFile(Path file) throws IOException {
    try (var reader =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
      reader
          .lines()
          .map(line -> line.split(",", -1))
          .forEach(fields -> addSample(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
    }
  }

  synchronized void addSample(long intendedMs, long latencyMs) {
    intendedTimesMs.add(intendedMs);
    latenciesMs.add(latencyMs);
  }
}
