package io.towline.raft.core.io;

import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.Witness;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the metadata directory holds at start-up. All of it must be durable.
 *
 * @param log with an empty tail; it continues the latest snapshot without a gap
 * @param snapshotControlBatches the first batch of the latest snapshot, which may be the bootstrap
 *     snapshot; empty if there is none
 * @param logControlBatches the control batches after that snapshot, in order
 * @param committedOffset the end of the records that a previous run stored as committed, or 0
 * @param ownAdditionOffset the offset of {@code LogMark.OWN_ADDITION}, or 0
 * @param isTrusted whether the log still ends at {@code LogMark.TRUSTED_END}
 * @param committedVoters the stored range, or the static one
 * @param generations by node id, the generation of its latest known recovery
 * @param witness null if it is missing or invalid, or if stock has run on the directory since it
 *     was written
 */
public record StoredState(
    ElectionState election,
    LogView log,
    List<ByteBuffer> snapshotControlBatches,
    List<ByteBuffer> logControlBatches,
    long committedOffset,
    long ownAdditionOffset,
    boolean isTrusted,
    CommittedVoters committedVoters,
    Map<Integer, Long> generations,
    @Nullable Witness witness) {}
