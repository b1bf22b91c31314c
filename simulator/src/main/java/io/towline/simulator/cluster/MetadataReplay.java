package io.towline.simulator.cluster;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.node.follower.LogFollower;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.SnapshotScheduler;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import io.towline.simulator.quorum.ReplicaHost;
import java.nio.ByteBuffer;
import java.util.Map;

/** The counterpart of the metadata publisher: a log follower on a thread of its own. */
final class MetadataReplay implements RaftListener {
  private final MetadataHistory history;
  private final ProcessThread thread;
  private final LogFollower follower;

  MetadataReplay(ReplicaHost host, SimulatedCluster cluster, MetadataListener listener) {
    history = cluster.getHistory();
    thread = new ProcessThread(host, cluster.getFailures(), () -> {});
    Config config =
        cluster
            .createConfig(host.getNode())
            .withOverrides(
                Map.of(
                    NodeSettings.PROCESS_ROLES.name(),
                    host.getNode().isController() ? "controller" : "broker"));
    follower = new LogFollower(config, listener, new SnapshotScheduler(config, host, thread));
  }

  LogFollower getFollower() {
    return follower;
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    history.addBatches(batches);
    thread.execute(() -> follower.handleCommit(batches, highWatermark));
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    thread.execute(() -> follower.handleSnapshotChunk(snapshotId, batches, isFirst, isLast));
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {
    thread.execute(() -> follower.handleLeaderChange(leaderId, epoch));
  }
}
