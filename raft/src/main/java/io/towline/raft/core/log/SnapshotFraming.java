package io.towline.raft.core.log;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.SnapshotFooterRecord;
import io.towline.protocol.control.SnapshotHeaderRecord;
import io.towline.protocol.record.RecordBatch;

/** Checks the control records with which every snapshot begins and ends. */
public final class SnapshotFraming {
  private SnapshotFraming() {}

  /** Throws {@link MalformedInputException} unless {@code firstBatch} begins with the header. */
  public static void requireHeader(RecordBatch firstBatch) {
    requireControlRecord(firstBatch, SnapshotHeaderRecord.class);
  }

  /**
   * Throws {@link MalformedInputException} unless {@code lastBatch} is the footer. Without this
   * check, a snapshot that is cut at a batch boundary would load as a smaller cluster.
   */
  public static void requireFooter(RecordBatch lastBatch) {
    requireControlRecord(lastBatch, SnapshotFooterRecord.class);
  }

  private static void requireControlRecord(RecordBatch batch, Class<? extends ControlRecord> type) {
    if (!batch.isControl()
        || ControlRecords.readBatch(batch).stream().noneMatch(type::isInstance)) {
      throw new MalformedInputException(
          "Expected a %s, found %s".formatted(type.getSimpleName(), batch));
    }
  }
}
