package io.towline.systemtests.release;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.towline.coordinator.record.RecordType;
import io.towline.protocol.WireReader;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.LogCheckpoint;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.wal.WalEntry;
import io.towline.storage.wal.WalReader;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads a node's files, to show that an archive has a format. */
final class StoredData {
  /** The envelope's checksum and version, and the start offset. */
  private static final int START_STATE_HEADER_BYTES = 4 + 2 + 8;

  /** The envelope's checksum and version, and the end offset, epoch and length of the state. */
  private static final int STATE_HEADER_BYTES = 4 + 2 + 8 + 4 + 4;

  /** The epoch, next sequence, written sequences and time of a row of the producer state. */
  private static final int ROW_FIELD_BYTES = 2 + 4 + 4 + 8;

  private StoredData() {}

  /** Returns the values of the rows in {@code towline-state} of partition 0, by the rows' ids. */
  static Map<Long, long[]> readProducerRows(Node broker, String topic) throws IOException {
    return readRows(
        broker.getDataDirectory().resolve(topic + "-0/towline-state"), STATE_HEADER_BYTES);
  }

  /** Like {@link #readProducerRows}, for {@code towline-start-state}. */
  static Map<Long, long[]> readStartStateRows(Node broker, String topic) throws IOException {
    return readRows(
        broker.getDataDirectory().resolve(topic + "-0/towline-start-state"),
        START_STATE_HEADER_BYTES);
  }

  private static Map<Long, long[]> readRows(Path file, int headerBytes) throws IOException {
    var reader = new WireReader(ByteBuffer.wrap(Files.readAllBytes(file)));
    reader.skipBytes(headerBytes);
    var rows = new HashMap<Long, long[]>();
    while (reader.remaining() > 0) {
      long id = reader.readLong();
      reader.skipBytes(ROW_FIELD_BYTES);
      rows.put(id, reader.readLongs(true));
    }
    return rows;
  }

  static LogCheckpoint readLogCheckpoint(Node broker, String topic) throws IOException {
    return readCheckpoint(broker).entries().stream()
        .filter(entry -> entry.identity().topic().equals(topic))
        .findFirst()
        .orElseThrow(() -> new AssertionError(broker + " has no checkpoint of topic=" + topic));
  }

  /** Returns the Append entries that a start would replay. */
  static List<WalEntry.Append> readWalAppends(Node broker) throws IOException {
    var appends = new ArrayList<WalEntry.Append>();
    WalReader.read(
        LocalDisk.INSTANCE,
        broker.getDataDirectory(),
        readCheckpoint(broker).walStart(),
        (entry, _, _) -> {
          if (entry instanceof WalEntry.Append append) {
            appends.add(append);
          }
        });
    return appends;
  }

  /** Returns the values of {@code type} in the first segment of partition 0 of {@code topic}. */
  static <K, V> List<V> readCoordinatorValues(Node broker, String topic, RecordType<K, V> type)
      throws IOException {
    Path segment = broker.getDataDirectory().resolve(topic + "-0/00000000000000000000.log");
    var values = new ArrayList<V>();
    for (RecordBatch batch : RecordBatch.split(ByteBuffer.wrap(Files.readAllBytes(segment)))) {
      for (RecordCursor cursor = batch.openCursor(); !batch.isControl() && cursor.next(); ) {
        if (cursor.key().slice().getShort() == type.code() && cursor.value() != null) {
          values.add(type.decodeValue(cursor.value()));
        }
      }
    }
    return values;
  }

  /** Returns the controller's metadata records of {@code type}, which may be uncommitted. */
  static List<JsonNode> readMetadataRecords(Cluster cluster, String type) throws IOException {
    String path = cluster.getControllers().getFirst().getDataDirectory().toString();
    ChildProcess.Result result =
        ChildProcess.run(
            Distribution.TOWLINE.createCommand("log", "dump", path), cluster.getDirectory());
    result.requireSuccess();
    var mapper = new ObjectMapper();
    var records = new ArrayList<JsonNode>();
    for (String line : result.output().lines().filter(text -> text.startsWith("{")).toList()) {
      JsonNode record = mapper.readTree(line);
      if (record.path("type").asText().equals(type)) {
        records.add(record.path("data"));
      }
    }
    return records;
  }

  /** Returns whether the last ConfigRecord with {@code name} has a value. */
  static boolean hasConfig(Cluster cluster, String name) throws IOException {
    return readMetadataRecords(cluster, "ConfigRecord").reversed().stream()
        .filter(record -> record.path("name").asText().equals(name))
        .limit(1)
        .anyMatch(record -> record.path("value").isTextual());
  }

  private static Checkpoint readCheckpoint(Node broker) throws IOException {
    return Checkpoint.read(LocalDisk.INSTANCE, broker.getDataDirectory()).orElseThrow();
  }
}
