package io.towline.simulator.search;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.Api;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.raft.Handovers;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.RaftListener;
import io.towline.raft.core.RaftCore;
import io.towline.raft.core.io.DirectRequest;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.DiskWorker;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.simulator.quorum.QuorumCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hosts the real core and disk worker of one voter. The caller decides every input. */
final class VoterProcess implements RaftEffects, RaftListener {
  static final List<Integer> VOTER_IDS = List.of(1, 2, 3);

  /** Every retry interval, backoff and deferral expires within this time. */
  static final int SHORT_TIMER_MS = 1000;

  /** Every election, fetch and survey timeout expires within this time. */
  static final int LONG_TIMER_MS = 400_000;

  private static final int TIMEOUT_MS = LONG_TIMER_MS / 4;

  /** ReplicaClock treats a larger step as a pause, and does not advance its timers by it. */
  private static final int CLOCK_STEP_MS = 50;

  private final RaftConfig config;
  private final ImageStore store;
  private final DiskWorker diskWorker;
  private final RaftCore core;
  private final List<DiskTask> diskTasks = new ArrayList<>();
  private final List<OutboundRequest> pendingRequests = new ArrayList<>();

  /** The messages sent since {@link #recordOutputs}; null before that call. */
  private @Nullable List<Message> outputs;

  private @Nullable QuorumView view;
  private long nowMs;

  /** Replaces the core's handover backoff in the fingerprint, which ignores its exact length. */
  @SuppressWarnings("unused") // Fingerprint reads it by reflection.
  private long handoverBackoffEndMs;

  VoterProcess(int nodeId, DiskImage image) {
    config = createConfig(nodeId);
    store = new ImageStore(image);
    StoredState stored = image.toStoredState();
    diskWorker = new DiskWorker(store, stored, /* canVote= */ true);
    core = new RaftCore(config, stored, this, this, new ObserverRegistry(), 0, 0, 0);
  }

  /** Returns the list that receives the messages which this process sends from now on. */
  List<Message> recordOutputs() {
    outputs = new ArrayList<>();
    return outputs;
  }

  QuorumView getView() {
    return requireNonNull(view);
  }

  DiskImage getImage() {
    return store.getImage();
  }

  boolean hasDiskTasks() {
    return !diskTasks.isEmpty();
  }

  long computeFingerprint() {
    return Fingerprint.combine(Fingerprint.compute(this, nowMs), config.localId());
  }

  void poll() {
    core.poll();
  }

  void advanceClock(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += CLOCK_STEP_MS) {
      nowMs += CLOCK_STEP_MS;
      core.setTime(nowMs, 0);
    }
  }

  void completeDiskTasks() {
    List<DiskTask> tasks = List.copyOf(diskTasks);
    diskTasks.clear();
    try {
      core.handleDiskResult(diskWorker.execute(tasks));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void appendRecord() {
    core.append(
        getView().epoch(),
        new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(1)).build(0, 0));
  }

  void receiveRequest(Message message) {
    core.handleRequest(
        new DirectRequest(
            message.request(),
            Api.forRequest(message.request()).maxVersion(),
            QuorumCluster.LISTENER_NAME,
            response -> {
              if (outputs != null) {
                outputs.add(message.withResponse(response));
              }
            }));
  }

  /**
   * Completes the oldest equal request with the response of {@code message}, or as disconnected.
   */
  void completeRequest(Message message) {
    OutboundRequest request =
        pendingRequests.stream()
            .filter(pending -> pending.nodeId() == message.serverId())
            .filter(pending -> message.hasRequest(pending.request()))
            .findFirst()
            .orElseThrow(() ->
                new IllegalStateException(
                    "%s is not in pendingRequests=%s".formatted(message, pendingRequests)));
    pendingRequests.remove(request);
    if (message.response() == null) {
      core.handleFailure(request, OutboundRequest.Failure.DISCONNECTED);
    } else {
      core.handleResponse(request, message.response());
    }
  }

  @Override
  public void sendRequest(OutboundRequest request) {
    if (request.lane() == OutboundRequest.Lane.HEALTH) {
      throw new IllegalStateException("Fingerprint ignores the state of this probe: " + request);
    }
    pendingRequests.add(request);
    if (outputs != null) {
      outputs.add(Message.create(config.localId(), request.nodeId(), request.request()));
    }
  }

  @Override
  public void submitDiskTask(DiskTask task) {
    diskTasks.add(task);
  }

  @Override
  public void reportHandover(Handovers.Cause cause, String reason) {
    if (cause != Handovers.Cause.DISK_STALL) {
      throw new IllegalStateException("Fingerprint ignores the state of this handover: " + reason);
    }
    handoverBackoffEndMs = nowMs + LONG_TIMER_MS;
  }

  @Override
  public void publishView(QuorumView published) {
    view = published;
  }

  // The checks read the published views, so the listener's calls have no effect.

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {}

  @Override
  public void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {}

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {}

  private static RaftConfig createConfig(int nodeId) {
    return new RaftConfig(
        QuorumCluster.CLUSTER_ID,
        new ReplicaKey(nodeId, new Uuid(nodeId, nodeId)),
        List.of(createEndpoint(nodeId)),
        QuorumCluster.LISTENER_NAME,
        new VoterSet(
            VOTER_IDS.stream().map(id -> Voter.createStatic(id, createEndpoint(id))).toList()),
        List.of(),
        /* canVote= */ true,
        /* isAutoJoinEnabled= */ false,
        /* isStrict= */ false,
        1 << 20,
        1 << 20,
        1 << 20,
        new RaftConfig.Timeouts(
            TIMEOUT_MS,
            TIMEOUT_MS,
            SHORT_TIMER_MS,
            TIMEOUT_MS,
            20,
            100,
            TIMEOUT_MS,
            TIMEOUT_MS,
            /* slowLeaderMs= */ Integer.MAX_VALUE));
  }

  private static RaftEndpoint createEndpoint(int nodeId) {
    return new RaftEndpoint(QuorumCluster.LISTENER_NAME, "node" + nodeId, 9093);
  }
}
