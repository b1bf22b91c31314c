package io.towline.simulator.search;

import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.Witness;
import io.towline.storage.EpochCache;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What outlives a voter's process: its directory, and its witness in memory. */
record DiskImage(
    ElectionState election,
    List<ByteBuffer> batches,
    Map<Integer, Long> generations,
    @Nullable Witness witness) {
  static final DiskImage EMPTY =
      new DiskImage(new ElectionState(0, ElectionState.NO_LEADER, null), List.of(), Map.of(), null);

  DiskImage withWitness(@Nullable Witness replacement) {
    return new DiskImage(election, batches, generations, replacement);
  }

  /** Returns the image after a reboot, which leaves only the marker of an incomplete log. */
  DiskImage eraseMemory() {
    boolean isMarked = witness != null && witness.status() == Witness.Status.INCOMPLETE;
    return withWitness(isMarked ? Witness.INCOMPLETE : null);
  }

  StoredState toStoredState() {
    LogPosition end = LogPosition.ORIGIN;
    EpochCache epochs = EpochCache.EMPTY;
    for (ByteBuffer buffer : batches) {
      RecordBatch batch = RecordBatch.wrap(buffer);
      end = new LogPosition(batch.endOffset(), batch.leaderEpoch());
      epochs = epochs.assign(batch.leaderEpoch(), batch.baseOffset());
    }
    return new StoredState(
        election,
        new LogView(0, end, epochs, List.of(), LogTail.EMPTY),
        List.of(),
        batches.stream().filter(batch -> RecordBatch.wrap(batch).isControl()).toList(),
        /* committedOffset= */ 0,
        /* ownAdditionOffset= */ 0,
        /* isTrusted= */ false,
        CommittedVoters.STATIC,
        generations,
        witness);
  }
}
