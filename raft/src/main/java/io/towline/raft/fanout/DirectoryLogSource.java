package io.towline.raft.fanout;

import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchDecision;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.fetch.RelayPolicy;
import io.towline.raft.core.fetch.SnapshotPolicy;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.disk.ActiveSegment;
import io.towline.raft.disk.MetadataDirectory;
import io.towline.raft.disk.SnapshotStore;
import io.towline.storage.CorruptLogException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a node's metadata directory: as the leader to all, and otherwise to Towline brokers. */
public final class DirectoryLogSource implements CommittedLogSource {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryLogSource.class);

  private final FetchPolicy fetchPolicy;
  private final SnapshotPolicy snapshotPolicy;
  private final RelayPolicy relayPolicy;
  private final MetadataDirectory directory;
  private final ActiveSegment activeSegment;
  private final Runnable snapshotRequester;
  private final IntConsumer resigner;

  /** Any thread may call the callbacks. {@code resigner} gives up the leadership of an epoch. */
  public DirectoryLogSource(
      RaftConfig config,
      MetadataDirectory directory,
      Runnable snapshotRequester,
      IntConsumer resigner) {
    fetchPolicy = new FetchPolicy(config);
    snapshotPolicy = new SnapshotPolicy(config);
    relayPolicy = new RelayPolicy(config);
    this.directory = directory;
    activeSegment = directory.openActiveSegment();
    this.snapshotRequester = snapshotRequester;
    this.resigner = resigner;
  }

  @Override
  public boolean isServing(QuorumView view) {
    return view.role() == RoleName.LEADER || RelayPolicy.canServe(view);
  }

  @Override
  public FetchDecision decideFetch(
      QuorumView view, FetchCall call, long lastSentHighWatermark, boolean canWait) {
    return relayPolicy.isApplicable(view, call)
        ? relayPolicy.decideResponse(view, call, canWait)
        : fetchPolicy.decideResponse(view, call, lastSentHighWatermark, canWait);
  }

  @Override
  public @Nullable FetchSnapshotResponse findSnapshotError(
      QuorumView view, FetchSnapshotRequest request, String listenerName, boolean acceptsFollower) {
    return snapshotPolicy.findError(view, request, listenerName, acceptsFollower);
  }

  @Override
  public ActiveSegment.@Nullable Region findRegion(LogView log, long fromOffset, long toOffset) {
    return activeSegment.findRegion(log, fromOffset, toOffset);
  }

  @Override
  public ByteBuffer readLog(long fromOffset, long toOffset, int maxBytes) throws IOException {
    return directory.readLog(fromOffset, toOffset, maxBytes);
  }

  @Override
  public SnapshotStore getSnapshotStore() {
    return directory.getSnapshotStore();
  }

  @Override
  public void setOldestReadOffsetSupplier(LongSupplier supplier) {
    directory.setOldestReadOffsetSupplier(supplier);
  }

  @Override
  public void requestSnapshot() {
    snapshotRequester.run();
  }

  /** Asks for a new snapshot, and hands the leadership over if there is another voter. */
  @Override
  public void handleDamage(QuorumView view, CorruptLogException damage) {
    LOG.error(
        "The metadata directory is damaged: {}. See docs/operations/recovery.md.",
        damage.getMessage());
    requestSnapshot();
    if (view.voterSet().size() > 1) {
      resigner.accept(view.epoch());
    }
  }
}
