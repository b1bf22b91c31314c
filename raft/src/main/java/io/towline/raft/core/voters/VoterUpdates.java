package io.towline.raft.core.voters;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.control.VotersRecord;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.VoterProgress;
import io.towline.raft.core.wire.EndpointCodec;
import io.towline.raft.core.wire.RequestChecks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the voters' listeners and versions current, and upgrades a static quorum from them. */
public final class VoterUpdates {
  private static final Logger LOG = LoggerFactory.getLogger(VoterUpdates.class);
  private static final int MAX_REPORT_COUNT = 1024;

  /**
   * An appended upgrade, which commits once the high watermark of {@code leader} passes {@code
   * offset}.
   */
  private record PendingUpgrade(Leader leader, long offset, CompletableFuture<Void> future) {}

  private final ReplicaContext context;
  private final RaftConfig config;
  private final Replica replica;
  private final VoterChanges changes;
  private @Nullable PendingUpgrade pendingUpgrade;

  public VoterUpdates(ReplicaContext context, Replica replica, VoterChanges changes) {
    this.context = context;
    this.replica = replica;
    this.changes = changes;
    config = context.config();
  }

  public UpdateRaftVoterResponse handleUpdate(UpdateRaftVoterRequest request, String listenerName) {
    QuorumView view = replica.getView();
    ErrorCode error =
        RequestChecks.isOtherCluster(config, request.clusterId())
            ? ErrorCode.INCONSISTENT_CLUSTER_ID
            : RequestChecks.checkLeader(view, request.currentLeaderEpoch());
    if (error == ErrorCode.NONE && replica.getRole() instanceof Leader leader) {
      error =
          updateVoter(
              leader,
              new Voter(
                  new ReplicaKey(request.voterId(), request.voterDirectoryId()),
                  EndpointCodec.toEndpoints(request.listeners()),
                  request.kRaftVersionFeature().minSupportedVersion(),
                  request.kRaftVersionFeature().maxSupportedVersion()));
    }
    RaftEndpoint endpoint = RaftEndpoint.find(view.leaderEndpoints(), listenerName);
    return new UpdateRaftVoterResponse(
        0,
        error.code(),
        new UpdateRaftVoterResponse.CurrentLeader(
            view.leaderId(),
            view.epoch(),
            endpoint == null ? "" : endpoint.host(),
            endpoint == null ? 0 : endpoint.port()));
  }

  /** Implements {@link QuorumReplica#upgradeKraftVersion}. */
  public CompletableFuture<Void> upgradeKraftVersion(int epoch, boolean isValidateOnly) {
    if (!(replica.getRole() instanceof Leader leader) || epoch != replica.getEpoch()) {
      return CompletableFuture.failedFuture(
          new TimeoutException("This node is not the leader of epoch " + epoch));
    }
    String refusal =
        context.log().getVoterHistory().kraftVersion() > 0
            ? null
            : appendUpgrade(leader, isValidateOnly);
    if (refusal != null) {
      return CompletableFuture.failedFuture(new IllegalArgumentException(refusal));
    }
    if (isValidateOnly) {
      return CompletableFuture.completedFuture(null);
    }
    if (pendingUpgrade == null) {
      pendingUpgrade =
          new PendingUpgrade(
              leader, context.log().getVoterHistory().offset(), new CompletableFuture<>());
    }
    return pendingUpgrade.future;
  }

  /** Completes the pending upgrade once it has committed or lost its leader. */
  public void poll() {
    PendingUpgrade upgrade = pendingUpgrade;
    if (upgrade != null && upgrade.leader.getHighWatermark() > upgrade.offset) {
      pendingUpgrade = null;
      upgrade.future.complete(null);
    } else if (upgrade != null && !upgrade.leader.equals(replica.getRole())) {
      pendingUpgrade = null;
      upgrade.future.completeExceptionally(
          new TimeoutException(
              "The leader resigned before kraft.version=1 committed. It may still commit."));
    }
  }

  /**
   * Appends the upgrade unless {@code isValidateOnly}. Returns the reason for a refusal, or null.
   */
  private @Nullable String appendUpgrade(Leader leader, boolean isValidateOnly) {
    var voters = new ArrayList<Voter>();
    for (Voter listed : context.getVoterSet().voters()) {
      List<Voter> reports =
          listed.nodeId() == config.localId()
              ? List.of(context.describeLocalVoter())
              : leader.getReportedVoters().values().stream()
                  .filter(
                      report -> report.nodeId() == listed.nodeId() && report.supports((short) 1))
                  .toList();
      if (reports.isEmpty()) {
        return "Voter %d has not reported support for kraft.version 1".formatted(listed.nodeId());
      }
      // The report of a replaced disk or of a second controller would make that directory a voter.
      VoterProgress progress = leader.findVoter(listed.key());
      Voter reported =
          reports.stream()
              .filter(report ->
                  progress == null
                      || (progress.isLastSender(report.key()) && progress.getMatchOffset() >= 0))
              .findFirst()
              .orElse(null);
      if (reported == null) {
        return "Voter %d has not reported its current directory id".formatted(listed.nodeId());
      }
      voters.add(reported);
    }
    String blockingReason = changes.findBlockingReason(leader);
    if (blockingReason == null && !isValidateOnly) {
      LOG.info("Upgrading kraft.version to 1 with voters {}", voters);
      replica.appendControlRecords(leader, VoterRecords.createDynamicRecords(new VoterSet(voters)));
    }
    return blockingReason;
  }

  private ErrorCode updateVoter(Leader leader, Voter voter) {
    if (!voter.key().isComplete()
        || RaftEndpoint.find(voter.endpoints(), config.listenerName()) == null
        || voter.minKraftVersion() < 0
        || voter.minKraftVersion() > voter.maxKraftVersion()) {
      return ErrorCode.INVALID_REQUEST;
    }
    if (changes.findBlockingReason(leader) != null) {
      return ErrorCode.REQUEST_TIMED_OUT;
    }
    VoterHistory history = context.log().getVoterHistory();
    if (!voter.supports(history.kraftVersion())) {
      return ErrorCode.INVALID_REQUEST;
    }
    Voter listed = history.voterSet().find(voter.nodeId());
    if (listed == null || !listed.key().matches(voter.key())) {
      return ErrorCode.VOTER_NOT_FOUND;
    }
    if (history.kraftVersion() == 0) {
      if (leader.getReportedVoters().size() >= MAX_REPORT_COUNT) {
        leader.getReportedVoters().clear();
      }
      leader.getReportedVoters().put(voter.key(), voter);
      VoterProgress progress = leader.findVoter(voter.key());
      if (progress != null) {
        progress.setReportedKey(voter.key());
      }
    } else if (!listed.isEquivalent(voter)) {
      LOG.info("Updating voter {} to {}", listed, voter);
      VotersRecord record = VoterRecords.toRecord(history.voterSet().with(voter));
      replica.appendControlRecords(leader, List.of(record));
    }
    return ErrorCode.NONE;
  }
}
