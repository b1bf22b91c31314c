package io.towline.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.GenerationReport;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.Handovers;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.RaftListener;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.io.DirectRequest;
import io.towline.raft.core.io.DiskResult;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.Witness;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.QuorumRequests;
import io.towline.storage.EpochCache;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** One core whose peers, disk and clock a test plays by hand. */
public final class ScriptedReplica implements RaftEffects, RaftListener {
  public static final String LISTENER_NAME = "CONTROLLER";
  private static final int STEP_MS = 10;
  private static final int MAX_WAIT_MS = 5000;

  private final RaftConfig config;
  private final RaftCore core;
  private final List<OutboundRequest> sentRequests = new ArrayList<>();
  private final Deque<DiskTask> diskTasks = new ArrayDeque<>();
  private final List<DiskTask> submittedTasks = new ArrayList<>();
  private ByteBuffer snapshotBytes = ByteBuffer.allocate(0);
  private long syncLimitOffset = Long.MAX_VALUE;
  private QuorumView view;
  private long reportedHighWatermark = -1;
  private boolean dropsAnnouncements;
  private long nowMs;
  private boolean isReceivingResponse;
  private long wallClockMs;

  /**
   * Starts a node whose witness is current and whose peers refuse the start-up check. Its
   * generation probes are unanswered.
   */
  public ScriptedReplica(
      RaftConfig config,
      ElectionState election,
      List<ByteBuffer> batches,
      long startOffset,
      List<SnapshotFile> snapshots,
      List<ByteBuffer> bootstrapBatches) {
    this(
        config,
        election,
        batches,
        startOffset,
        snapshots,
        bootstrapBatches,
        CommittedVoters.STATIC);
  }

  /** The same, with the {@code committedVoters} that a previous run has stored. */
  public ScriptedReplica(
      RaftConfig config,
      ElectionState election,
      List<ByteBuffer> batches,
      long startOffset,
      List<SnapshotFile> snapshots,
      List<ByteBuffer> bootstrapBatches,
      CommittedVoters committedVoters) {
    this.config = config;
    LogPosition end = LogPosition.ORIGIN;
    EpochCache epochs = EpochCache.EMPTY;
    LogTail tail = LogTail.EMPTY;
    var controlBatches = new ArrayList<ByteBuffer>();
    for (ByteBuffer buffer : batches) {
      RecordBatch batch = RecordBatch.wrap(buffer);
      end = new LogPosition(batch.endOffset(), batch.leaderEpoch());
      epochs = epochs.assign(batch.leaderEpoch(), batch.baseOffset());
      tail = tail.append(batch.baseOffset(), batch.endOffset(), buffer);
      if (batch.isControl()) {
        controlBatches.add(buffer);
      }
    }
    var stored =
        new StoredState(
            election,
            new LogView(startOffset, end, epochs.truncateFromStart(startOffset), snapshots, tail),
            bootstrapBatches,
            controlBatches,
            /* committedOffset= */ 0,
            /* ownAdditionOffset= */ 0,
            /* isTrusted= */ false,
            committedVoters,
            /* generations= */ Map.of(),
            new Witness(0, -1, LogPosition.ORIGIN, Witness.Status.CURRENT));
    core = new RaftCore(config, stored, this, this, new ObserverRegistry(), 0, 0, 0);
    // The snapshots are descriptions without content, so they must not be loaded.
    core.setDeliveryPaused(!snapshots.isEmpty());
    core.poll();
    completeDiskTasks();
    for (OutboundRequest request : takeRequests(DescribeQuorumRequest.class)) {
      core.handleFailure(request, OutboundRequest.Failure.REFUSED);
    }
  }

  public RaftCore getCore() {
    return core;
  }

  public QuorumView getView() {
    return view;
  }

  /** Returns the disk tasks of {@code type} since the start, in order. */
  public <T extends DiskTask> List<T> listDiskTasks(Class<T> type) {
    return submittedTasks.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the high watermark of the last delivery to the listener. */
  public long getReportedHighWatermark() {
    return reportedHighWatermark;
  }

  public void setWallClockMs(long wallClockMs) {
    this.wallClockMs = wallClockMs;
    core.setTime(nowMs, wallClockMs);
  }

  /** Sets the content of every snapshot that the core reads. */
  public void setSnapshotBytes(ByteBuffer snapshotBytes) {
    this.snapshotBytes = snapshotBytes;
  }

  /** Stalls the disk at the first append that ends above {@code offset}. */
  public void setSyncLimit(long offset) {
    syncLimitOffset = offset;
  }

  /** Polls until the disk has nothing more to complete. */
  public void poll() {
    do {
      core.poll();
    } while (completeDiskTasks());
  }

  /** Advances the clock until {@code condition} holds. */
  public void waitUntil(BooleanSupplier condition) {
    long deadlineMs = nowMs + MAX_WAIT_MS;
    for (poll(); !condition.getAsBoolean(); poll()) {
      assertThat(nowMs).as("time while waiting in %s", view).isLessThan(deadlineMs);
      nowMs += STEP_MS;
      core.setTime(nowMs, wallClockMs);
    }
  }

  public void runFor(int durationMs) {
    long endMs = nowMs + durationMs;
    waitUntil(() -> nowMs >= endMs);
  }

  /** Passes a request to the core. The returned list receives the response. */
  public List<Response> submit(Request<?> request, short version) {
    var responses = new ArrayList<Response>();
    core.handleRequest(new DirectRequest(request, version, LISTENER_NAME, responses::add));
    poll();
    return responses;
  }

  /** Returns the response to {@code request} in its highest version. */
  public Response call(Request<?> request) {
    List<Response> responses = submit(request, Api.forRequest(request).maxVersion());
    waitUntil(() -> !responses.isEmpty());
    return responses.getFirst();
  }

  /** Removes and returns the unanswered requests of {@code type}. */
  public List<OutboundRequest> takeRequests(Class<?> type) {
    List<OutboundRequest> taken =
        sentRequests.stream().filter(sent -> type.isInstance(sent.request())).toList();
    sentRequests.removeAll(taken);
    return taken;
  }

  /** Waits for at least one request of {@code type}, and takes them all. */
  public List<OutboundRequest> waitForRequests(Class<?> type) {
    waitUntil(() -> sentRequests.stream().anyMatch(sent -> type.isInstance(sent.request())));
    return takeRequests(type);
  }

  public void respond(OutboundRequest request, Response response) {
    core.handleResponse(request, response);
    poll();
  }

  /** Removes and returns the unanswered generation probes. */
  public List<OutboundRequest> takeGenerationProbes() {
    List<OutboundRequest> taken =
        sentRequests.stream().filter(ScriptedReplica::isGenerationProbe).toList();
    sentRequests.removeAll(taken);
    return taken;
  }

  private static boolean isGenerationProbe(OutboundRequest sent) {
    return sent.request() instanceof FetchRequest fetch && GenerationReport.read(fetch) != null;
  }

  /**
   * Answers the generation probes as stock voters without a leader do, and returns this node. The
   * announcement that follows them is dropped.
   */
  public ScriptedReplica answerGenerationProbes() {
    FetchResponse.Partition partition =
        new FetchResponseBuilder.Partition()
            .setHighWatermark(-1)
            .setCurrentLeader(new FetchResponse.CurrentLeader(-1, 0))
            .build();
    var topic = new FetchResponse.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition));
    for (OutboundRequest probe : takeGenerationProbes()) {
      core.handleResponse(probe, new FetchResponse(0, (short) 0, 0, List.of(topic), List.of()));
    }
    dropsAnnouncements = true;
    return this;
  }

  /** Answers the node's Fetch as its leader would. */
  public void answerFetch(UnaryOperator<FetchResponseBuilder.Partition> content) {
    OutboundRequest request = waitForRequests(FetchRequest.class).getLast();
    FetchResponse.Partition partition =
        content
            .apply(
                new FetchResponseBuilder.Partition()
                    .setHighWatermark(-1)
                    .setCurrentLeader(
                        new FetchResponse.CurrentLeader(view.leaderId(), view.epoch())))
            .build();
    var topic = new FetchResponse.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition));
    respond(request, new FetchResponse(0, (short) 0, 0, List.of(topic), List.of()));
  }

  /** Grants the pending round of votes or pre-votes on behalf of {@code voterIds}. */
  public void grantVotes(IntPredicate voterIds) {
    List<OutboundRequest> requests = waitForRequests(VoteRequest.class);
    var answer = new VoteResponse.Partition(0, (short) 0, -1, view.epoch(), true);
    var topic = new VoteResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(answer));
    for (OutboundRequest request : requests) {
      if (voterIds.test(request.nodeId())) {
        core.handleResponse(request, new VoteResponse((short) 0, List.of(topic), List.of()));
      }
    }
    poll();
  }

  /** Sends a Fetch from {@code replica} at {@code offset} of the leader's own log. */
  public void acknowledge(ReplicaKey replica, long offset) {
    LogPosition position = view.log().getPositionAt(offset);
    FetchRequest request =
        new QuorumRequests(config).buildFetch(replica, view.epoch(), position, -1);
    submit(request, FetchCall.HIGH_WATERMARK_VERSION);
  }

  @Override
  public void sendRequest(OutboundRequest request) {
    if (!dropsAnnouncements || !isGenerationProbe(request) || view.recoveryPhase().isRecovering()) {
      sentRequests.add(request);
    }
  }

  public void setReceivingResponse(boolean isReceivingResponse) {
    this.isReceivingResponse = isReceivingResponse;
  }

  @Override
  public boolean isReceivingFetchResponse(int nodeId, RaftEndpoint endpoint, int maxAgeMs) {
    return isReceivingResponse;
  }

  @Override
  public void submitDiskTask(DiskTask task) {
    diskTasks.add(task);
    submittedTasks.add(task);
  }

  @Override
  public void reportHandover(Handovers.Cause cause, String reason) {}

  @Override
  public void publishView(QuorumView published) {
    view = published;
  }

  @Override
  public void handleCommit(ByteBuffer batches, long highWatermark) {
    reportedHighWatermark = highWatermark;
  }

  @Override
  public void handleSnapshotChunk(
      LogPosition id, ByteBuffer batches, boolean isFirst, boolean isLast) {}

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {}

  private boolean completeDiskTasks() {
    boolean hasCompleted = false;
    while (!diskTasks.isEmpty() && !isStalledAt(diskTasks.element())) {
      List<ByteBuffer> reads = List.of();
      if (diskTasks.remove() instanceof DiskTask.ReadSnapshot(var _, long position, int maxBytes)) {
        int sizeBytes = Math.min(maxBytes, snapshotBytes.limit() - (int) position);
        reads = List.of(snapshotBytes.slice((int) position, sizeBytes));
      }
      core.handleDiskResult(new DiskResult(1, reads, -1));
      hasCompleted = true;
    }
    return hasCompleted;
  }

  private boolean isStalledAt(DiskTask task) {
    return task instanceof DiskTask.Append append && append.logEnd().endOffset() > syncLimitOffset;
  }
}
