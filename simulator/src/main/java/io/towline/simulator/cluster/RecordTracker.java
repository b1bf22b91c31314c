package io.towline.simulator.cluster;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.Partition;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.simulator.check.SafetyViolation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition that a client has been told about, by an acknowledgement or by a
 * fetch. Each must keep its offset, have no other, and be in the log of every later leader.
 */
final class RecordTracker {
  private record Entry(long offset, long value) {}

  private final PartitionId id;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Long, Long> valuesByOffset = new HashMap<>();
  private final Map<Long, Long> offsetsByValue = new HashMap<>();
  private long endOffset;

  private int checkedEpoch = -1;
  private int checkedCount;
  private long highWatermark;

  /** The last epoch whose leader was seen to raise the high watermark beyond every earlier one. */
  private int lastCommitEpoch = -1;

  RecordTracker(PartitionId id) {
    this.id = id;
  }

  PartitionId getId() {
    return id;
  }

  /** Returns the offset after the last record that a client knows of. */
  long getEndOffset() {
    return endOffset;
  }

  void addRecord(long offset, long value) {
    Long knownValue = valuesByOffset.putIfAbsent(offset, value);
    Long knownOffset = offsetsByValue.putIfAbsent(value, offset);
    if (knownValue == null && knownOffset == null) {
      entries.add(new Entry(offset, value));
      endOffset = Math.max(endOffset, offset + 1);
    } else if (!Objects.equals(knownValue, value)) {
      throw createViolation(
          "value %d is at offset %d, but clients have seen value %s there and this value at offset %s"
              .formatted(value, offset, knownValue, knownOffset));
    }
  }

  /** Checks the log of the partition's current leader, if that has taken its role. */
  void checkLeader(int leaderEpoch, @Nullable PartitionReplica replica) {
    if (replica == null || replica.getLeaderEpoch() != leaderEpoch) {
      return;
    }
    if (replica.getLog().getEndOffset() < endOffset) {
      throw createViolation(
          "the leader of epoch %d ends at offset %d, but clients know offset %d"
              .formatted(leaderEpoch, replica.getLog().getEndOffset(), endOffset - 1));
    }
    if (checkedEpoch != leaderEpoch) {
      checkedEpoch = leaderEpoch;
      checkedCount = 0;
    } else if (replica.getLog().getHighWatermark() > highWatermark) {
      lastCommitEpoch = leaderEpoch;
    }
    highWatermark = Math.max(highWatermark, replica.getLog().getHighWatermark());
    for (; checkedCount < entries.size(); checkedCount++) {
      checkEntry(replica, entries.get(checkedCount));
    }
  }

  /** Checks that no leader has committed in the blocked epochs of a leaderless partition. */
  void checkBlockedEpochs(Partition partition) {
    if (lastCommitEpoch >= partition.leaderEpoch() - partition.countBlockedEpochs()) {
      throw createViolation(
          "epoch %d has committed, but is blocked in %s".formatted(lastCommitEpoch, partition));
    }
  }

  /** Checks that {@code replica} holds every known record. */
  void checkReplica(PartitionReplica replica) {
    entries.forEach(entry -> checkEntry(replica, entry));
  }

  SafetyViolation createViolation(String problem) {
    return new SafetyViolation("Records: in partition %d, %s".formatted(id.index(), problem));
  }

  /** Returns the value of a batch, which has one record. */
  static long readValue(RecordBatch batch) {
    RecordCursor cursor = batch.openCursor();
    cursor.next();
    return cursor.requireValue().getLong();
  }

  private void checkEntry(PartitionReplica replica, Entry entry) {
    try {
      List<RecordBatch> batches =
          entry.offset() < replica.getLog().getEndOffset()
              ? RecordBatch.split(
                  replica.getLog().read(entry.offset(), entry.offset() + 1, 1, true))
              : List.of();
      if (batches.isEmpty() || readValue(batches.getFirst()) != entry.value()) {
        throw createViolation(
            "a replica in leader epoch %d lacks %s".formatted(replica.getLeaderEpoch(), entry));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
