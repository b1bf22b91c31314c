package io.towline.raft.fanout;

import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchDecision;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.fetch.SnapshotPolicy;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.disk.ActiveSegment;
import io.towline.raft.disk.SnapshotStore;
import io.towline.storage.CorruptLogException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The log that a {@link FanOut} serves: when this node may serve it, and where the bytes outside a
 * view's tail are. Each decision is a function of the given view alone, so that one state decides
 * and fills a whole reply. Thread-safe.
 */
public interface CommittedLogSource {
  /** Returns whether new commits and snapshots in {@code view} concern the parked fetches. */
  boolean isServing(QuorumView view);

  /** Has the contract of {@link FetchPolicy#decideResponse}. */
  FetchDecision decideFetch(
      QuorumView view, FetchCall call, long lastSentHighWatermark, boolean canWait);

  /** Has the contract of {@link SnapshotPolicy#findError}. */
  @Nullable FetchSnapshotResponse findSnapshotError(
      QuorumView view, FetchSnapshotRequest request, String listenerName, boolean acceptsFollower);

  /** Has the contract of {@link ActiveSegment#findRegion}, and performs no I/O. */
  ActiveSegment.@Nullable Region findRegion(LogView log, long fromOffset, long toOffset);

  /** Reads batches up to the committed {@code toOffset}; none if {@code fromOffset} is deleted. */
  ByteBuffer readLog(long fromOffset, long toOffset, int maxBytes) throws IOException;

  SnapshotStore getSnapshotStore();

  /** Delays the deletion of the log from the offset that {@code supplier} returns. */
  void setOldestReadOffsetSupplier(LongSupplier supplier);

  /** Asks the state machine for a new snapshot. */
  void requestSnapshot();

  /** Makes other nodes independent of a damaged file. The state in memory is intact. */
  void handleDamage(QuorumView view, CorruptLogException damage);
}
