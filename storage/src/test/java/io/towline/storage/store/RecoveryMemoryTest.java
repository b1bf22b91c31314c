package io.towline.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.StorageSettings;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovers write-ahead logs in a process whose heap is smaller than each of them. */
class RecoveryMemoryTest {
  private static final int BATCH_COUNT = 4_000;
  private static final int VALUE_BYTES = 15_000;

  @TempDir Path root;

  @Test
  void replaysWriteAheadLogsThatExceedTheHeap() throws IOException, InterruptedException {
    for (LogStore store : openStores(root)) {
      try (store) {
        PartitionLog log =
            store.create(new Uuid(7, 7), store.getDirectory().getFileName().toString(), 0);
        for (int offset = 0; offset < BATCH_COUNT; offset++) {
          log.append(
              new RecordBatchBuilder()
                  .append(0, null, ByteBuffer.allocate(VALUE_BYTES))
                  .build(offset, 0));
          if (offset % 50 == 0) {
            store.commit();
          }
        }
        store.commit();
      }
    }
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                root.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains("first=" + BATCH_COUNT, "second=" + BATCH_COUNT);
  }

  /** Prints the end offset of each log under the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    for (LogStore store : openStores(Path.of(arguments[0]))) {
      store.getLogs().forEach(log -> System.out.println(log.getTopic() + "=" + log.getEndOffset()));
    }
  }

  private static Collection<LogStore> openStores(Path root) throws IOException {
    var locations = new LinkedHashMap<Uuid, WitnessLocation>();
    for (String name : List.of("first", "second")) {
      locations.put(
          new Uuid(1, locations.size()),
          new WitnessLocation.OtherDevice(
              Files.createDirectories(root.resolve(name)), root.resolve("witness")));
    }
    var config = new Config("test", Map.of(StorageSettings.WAL_BYPASS_BYTES.name(), "100000000"));
    return LogStores.openAll(
            LocalDisk.INSTANCE,
            locations,
            StoreConfig.from(config),
            (_, error) -> {
              throw new UncheckedIOException(error);
            })
        .values();
  }
}
