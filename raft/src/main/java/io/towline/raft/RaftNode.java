package io.towline.raft;

import io.towline.network.ApiRegistry;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * One voter or observer of the metadata log. Every method is thread-safe and, unless stated, does
 * not block.
 */
public interface RaftNode extends ReplicatedLog, RelayedLog, AutoCloseable {
  /** Serves the quorum APIs. Call it before {@link #start}. A broker-only node does not. */
  void registerApis(ApiRegistry registry);

  /** Joins the quorum. {@code listener} receives the latest snapshot, then the committed log. */
  void start(RaftListener listener);

  /**
   * Returns the unresolved address of the leader's controller listener, if known. It is current
   * when {@link RaftListener#handleLeaderChange} is called.
   */
  Optional<InetSocketAddress> getLeaderAddress();

  /** Runs {@code listener}, which must not block, whenever the leader or its address changes. */
  void addLeaderListener(Runnable listener);

  /**
   * Calls {@code listener} with the id of a node whose host has ended the connection of a Fetch
   * with a FIN, as at the exit of its process. It must not block.
   */
  void addFinListener(IntConsumer listener);

  RaftStatus getStatus();

  /** Returns every replica's progress, or the error NOT_LEADER_OR_FOLLOWER. */
  CompletableFuture<DescribeQuorumResponse.Partition> describeQuorum();

  void setLatencyListener(LatencyListener listener);

  /**
   * Returns the data batches that formatting stored, from either bootstrap layout, or an empty
   * buffer. The first leader of a new cluster appends their records.
   */
  ByteBuffer getBootstrapBatches();

  /** Removes those batches from the bootstrap snapshot. Blocks the calling thread. */
  void removeBootstrapBatches() throws IOException;

  /**
   * Raises {@code kraft.version} as the leader of {@code epoch}. The future completes once the
   * level has committed. It fails with {@link IllegalArgumentException}, whose message is meant for
   * the client, if the upgrade is refused, and with another exception if the leadership ends first.
   */
  CompletableFuture<Void> upgradeKraftVersion(int epoch, short version, boolean validateOnly);

  /**
   * Records that the voter {@code nodeId} may have run on another directory, so that its current
   * one recovers before it votes with this node.
   */
  void supersedeDirectory(int nodeId);

  /** Hands leadership over, stops and closes the files. Blocks for a few seconds at most. */
  @Override
  void close();
}
