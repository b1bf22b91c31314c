package io.towline.raft.core.io;

import io.towline.protocol.Response;
import io.towline.raft.FetchSources;
import io.towline.raft.ReplicatedLog;
import io.towline.raft.core.model.SnapshotFile;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The inputs of a replica. One thread repeats: {@link #setTime}, every queued input, {@link #poll}.
 * An exception from any method is a violated invariant and must halt the process.
 */
public interface QuorumReplica {
  /** Sets the clocks. Timers use {@code monotonicMs} only; its origin is arbitrary. */
  void setTime(long monotonicMs, long wallClockMs);

  /**
   * Runs timers, sends what is due, delivers commits and publishes the view.
   *
   * @return the monotonic time by which the next call is due if no input arrives
   */
  long poll();

  /** Handles any quorum API except ApiVersions. */
  void handleRequest(InboundRequest request);

  void handleResponse(OutboundRequest request, Response response);

  void handleFailure(OutboundRequest request, OutboundRequest.Failure failure);

  void handleDiskResult(DiskResult result);

  /** Implements {@link ReplicatedLog#append}. The core takes ownership of {@code batch}. */
  void append(int epoch, ByteBuffer batch);

  /** Implements {@link ReplicatedLog#resign}. */
  void resign(int epoch);

  /** Reports a durable snapshot that the local state machine has written. */
  void handleSnapshotCreated(SnapshotFile snapshot);

  /** Implements {@link io.towline.raft.RelayedLog#setFetchSources}. A voter ignores it. */
  default void setFetchSources(FetchSources sources) {}

  /** Stops or resumes calls that deliver batches to the listener. Replication continues. */
  void setDeliveryPaused(boolean isPaused);

  /**
   * Raises {@code kraft.version} to 1 in {@code epoch}, or only checks that this is possible.
   *
   * @return a future as {@link io.towline.raft.RaftNode#upgradeKraftVersion} specifies
   */
  CompletableFuture<Void> upgradeKraftVersion(int epoch, boolean isValidateOnly);

  /** Implements {@link io.towline.raft.RaftNode#supersedeDirectory}. Stock has no such record. */
  default void supersedeDirectory(int nodeId) {}

  /** Hands over any leadership and stops campaigning. */
  void beginShutdown();

  /** Returns whether the handover of {@link #beginShutdown} has finished or timed out. */
  boolean isShutdownComplete();
}
