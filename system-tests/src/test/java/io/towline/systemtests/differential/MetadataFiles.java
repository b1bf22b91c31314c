package io.towline.systemtests.differential;

import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads a node's metadata files, and loads them with stock's own classes. */
public final class MetadataFiles {
  private MetadataFiles() {}

  /** Returns the state after the batches below {@code endOffset} of a log that starts at 0. */
  public static List<String> replayLog(Node node, long endOffset) throws IOException {
    return describeState(
        readLog(node).stream().filter(batch -> batch.baseOffset() < endOffset).toList());
  }

  /** Returns the state in a snapshot file, in the form of {@link #replayLog}. */
  public static List<String> loadSnapshot(Path snapshot) throws IOException {
    return describeState(readBatches(snapshot));
  }

  static List<RecordBatch> readLog(Node node) throws IOException {
    List<RecordBatch> log = new ArrayList<>();
    for (Path segment : node.listMetadataFiles(".log")) {
      log.addAll(readBatches(segment));
    }
    return log;
  }

  static List<RecordBatch> readBatches(Path file) throws IOException {
    return ControllerUnderTest.splitWrittenBatches(ByteBuffer.wrap(Files.readAllBytes(file)));
  }

  /** Returns every field of every record of the state, with one sorted line for each record. */
  private static List<String> describeState(List<RecordBatch> batches) {
    var replay = new StockReplay();
    replay.replay(batches);
    return CanonicalText.createExact().printEach(replay.listRecords());
  }
}
