package io.towline.raft.core.wire;

import io.towline.protocol.Uuid;
import io.towline.protocol.extension.CommittedVotersReport;
import io.towline.protocol.extension.GenerationReport;
import io.towline.protocol.extension.HealthReport;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.SnapshotId;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the requests of one replica, with the field values that stock sends. */
public final class QuorumRequests {
  public static final int FETCH_MAX_WAIT_MS = 500;

  /** Short, because the first acknowledgement of a recovering voter waits behind this Fetch. */
  private static final int ANONYMOUS_MAX_WAIT_MS = 50;

  /** The key of a Fetch that acknowledges nothing, because no leader tracks it. */
  public static final ReplicaKey ANONYMOUS = new ReplicaKey(-1, Uuid.ZERO);

  public static final DescribeQuorumRequest DESCRIBE_QUORUM =
      new DescribeQuorumRequest(
          List.of(
              new DescribeQuorumRequest.Topic(
                  MetadataPartition.TOPIC_NAME,
                  List.of(new DescribeQuorumRequest.Partition(MetadataPartition.INDEX)))));

  private final RaftConfig config;
  private final Supplier<@Nullable CommittedVoters> committedVoters;

  public QuorumRequests(RaftConfig config) {
    this(config, () -> null);
  }

  /** Creates a builder whose Fetch requests report the end of the {@code committedVoters}. */
  public QuorumRequests(RaftConfig config, Supplier<@Nullable CommittedVoters> committedVoters) {
    this.config = config;
    this.committedVoters = committedVoters;
  }

  /** Returns the end of the sender's committed voters, or null if {@code request} has none. */
  public static @Nullable CommittedVoters readCommittedVoters(FetchRequest request) {
    CommittedVotersReport report = CommittedVotersReport.read(request);
    return report == null
        ? null
        : CommittedVoters.createAt(
            report.keysHash(), new LogPosition(report.endOffset(), report.epoch()));
  }

  public VoteRequest buildVote(ReplicaKey voter, int epoch, LogPosition logEnd, boolean isPreVote) {
    return buildVote(config.localKey(), voter, epoch, logEnd, isPreVote);
  }

  private VoteRequest buildVote(
      ReplicaKey sender, ReplicaKey voter, int epoch, LogPosition logEnd, boolean isPreVote) {
    var partition =
        new VoteRequest.Partition(
            MetadataPartition.INDEX,
            epoch,
            sender.nodeId(),
            sender.directoryId(),
            voter.directoryId(),
            logEnd.epoch(),
            logEnd.endOffset(),
            isPreVote);
    return new VoteRequest(
        config.clusterId(),
        voter.nodeId(),
        List.of(new VoteRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))));
  }

  /** Returns the pre-vote of a log that ends with the record of a forced recovery. */
  public VoteRequest buildForcedPreVote(ReplicaKey voter, int epoch, LogPosition logEnd) {
    var sender = new ReplicaKey(config.localId(), ReservedValues.FORCED_LOG_DIRECTORY_ID);
    return buildVote(sender, voter, epoch, logEnd, true);
  }

  /**
   * Returns a Vote that elects nobody. Any node but {@code voter} answers INVALID_VOTER_KEY, and a
   * node whose log ends after {@code logEnd} does not grant it.
   *
   * @param epoch the receiver's own epoch, so that the request does not change it
   */
  public VoteRequest buildKeyCheck(
      ReplicaKey voter, int epoch, LogPosition logEnd, boolean isPreVote) {
    var sender = new ReplicaKey(ReservedValues.KEY_CHECK_SENDER_ID, Uuid.ZERO);
    return buildVote(sender, voter, epoch, logEnd, isPreVote);
  }

  public BeginQuorumEpochRequest buildBeginEpoch(ReplicaKey voter, int epoch) {
    var partition =
        new BeginQuorumEpochRequest.Partition(
            MetadataPartition.INDEX, voter.directoryId(), config.localId(), epoch);
    return new BeginQuorumEpochRequest(
        config.clusterId(),
        voter.nodeId(),
        List.of(
            new BeginQuorumEpochRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
        EndpointCodec.toListeners(config.localEndpoints()));
  }

  public EndQuorumEpochRequest buildEndEpoch(
      int epoch, List<ReplicaKey> successors, List<RaftEndpoint> leaderEndpoints) {
    var partition =
        new EndQuorumEpochRequest.Partition(
            MetadataPartition.INDEX,
            config.localId(),
            epoch,
            successors.stream().mapToInt(ReplicaKey::nodeId).toArray(),
            successors.stream()
                .map(key -> new EndQuorumEpochRequest.Candidate(key.nodeId(), key.directoryId()))
                .toList());
    return new EndQuorumEpochRequest(
        config.clusterId(),
        List.of(new EndQuorumEpochRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
        EndpointCodec.toListeners(leaderEndpoints));
  }

  public FetchRequest buildFetch(
      ReplicaKey sender, int epoch, LogPosition logEnd, long highWatermark) {
    int maxWaitMs = sender.equals(ANONYMOUS) ? ANONYMOUS_MAX_WAIT_MS : FETCH_MAX_WAIT_MS;
    return buildFetch(sender, epoch, logEnd, highWatermark, maxWaitMs, HealthReport.NONE);
  }

  /** Returns a Fetch that every role answers at once with its epoch and leader. */
  public FetchRequest buildProbe() {
    return buildFetch(ANONYMOUS, 0, LogPosition.ORIGIN, -1, 0, HealthReport.NONE);
  }

  /**
   * Returns a probe with a {@link GenerationReport}.
   *
   * @param hasAddress whether its rack id is this node's address, which the receiver may lack
   */
  public FetchRequest buildRecoveryProbe(long generation, boolean hasAddress) {
    RaftEndpoint local = RaftEndpoint.find(config.localEndpoints(), config.listenerName());
    InetSocketAddress address =
        local == null || !hasAddress
            ? null
            : InetSocketAddress.createUnresolved(local.host(), local.port());
    return new GenerationReport(
            config.localId(), config.localKey().directoryId(), generation, address)
        .encode(buildProbe());
  }

  /** Returns the address in a request from {@link #buildRecoveryProbe} of this cluster, or null. */
  public @Nullable RaftEndpoint readSenderAddress(FetchRequest request) {
    GenerationReport report = GenerationReport.read(request);
    InetSocketAddress address = report == null ? null : report.address();
    return address != null && config.clusterId().equals(request.clusterId())
        ? new RaftEndpoint(config.listenerName(), address.getHostString(), address.getPort())
        : null;
  }

  /** Returns a probe that names its sender. Epoch 0 has no leader, so it acknowledges nothing. */
  public FetchRequest buildHealthProbe(HealthReport report) {
    return buildFetch(config.localKey(), 0, LogPosition.ORIGIN, -1, 0, report);
  }

  public FetchSnapshotRequest buildFetchSnapshot(
      ReplicaKey sender, int epoch, LogPosition snapshotId, long position) {
    var partition =
        new FetchSnapshotRequest.Partition(
            MetadataPartition.INDEX,
            epoch,
            new SnapshotId(snapshotId.endOffset(), snapshotId.epoch()),
            position,
            sender.directoryId());
    return new FetchSnapshotRequest(
        sender.nodeId(),
        config.fetchSnapshotMaxBytes(),
        List.of(new FetchSnapshotRequest.Topic(MetadataPartition.TOPIC_NAME, List.of(partition))),
        config.clusterId());
  }

  private FetchRequest buildFetch(
      ReplicaKey sender,
      int epoch,
      LogPosition logEnd,
      long highWatermark,
      int maxWaitMs,
      HealthReport report) {
    var partition =
        new FetchRequest.Partition(
            MetadataPartition.INDEX,
            epoch,
            logEnd.endOffset(),
            logEnd.epoch(),
            report.delayMs(),
            report.observerCount(),
            sender.directoryId(),
            highWatermark);
    // Both id fields are set, and the negotiated version encodes one of them.
    return new FetchRequest(
        sender.nodeId(),
        maxWaitMs,
        /* minBytes= */ 0,
        config.fetchMaxBytes(),
        /* isolationLevel= */ (byte) 0,
        /* sessionId= */ 0,
        /* sessionEpoch= */ -1,
        List.of(new FetchRequest.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition))),
        encodeCommittedVoters(),
        /* rackId= */ "",
        config.clusterId(),
        new FetchRequest.ReplicaState(sender.nodeId(), -1));
  }

  private List<FetchRequest.ForgottenTopic> encodeCommittedVoters() {
    CommittedVoters voters = committedVoters.get();
    if (config.isStrict() || voters == null || voters.keysHash() == 0) {
      return List.of();
    }
    return new CommittedVotersReport(
            voters.keysHash(), voters.end().endOffset(), voters.end().epoch())
        .encode();
  }
}
