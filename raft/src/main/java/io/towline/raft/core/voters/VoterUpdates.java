package io.towline.raft.core.voters;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.control.VotersRecord;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterResponse;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.Endpoint;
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
import io.towline.raft.core.wire.Listeners;
import io.towline.raft.core.wire.RequestChecks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the voters' listeners and versions current, and upgrades a static quorum from them. */
public final class VoterUpdates {
  private static final Logger LOG = LoggerFactory.getLogger(VoterUpdates.class);

  private final ReplicaContext context;
  private final RaftConfig config;
  private final Replica replica;
  private final VoterChanges changes;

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
                  Listeners.toEndpoints(request.listeners()),
                  request.kRaftVersionFeature().minSupportedVersion(),
                  request.kRaftVersionFeature().maxSupportedVersion()));
    }
    Endpoint endpoint = Endpoint.find(view.leaderEndpoints(), listenerName);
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
  public @Nullable String upgradeKraftVersion(int epoch, boolean isValidateOnly) {
    if (!(replica.getRole() instanceof Leader leader) || epoch != replica.getEpoch()) {
      return "This node is not the leader of epoch " + epoch;
    }
    if (context.log().getVoterHistory().kraftVersion() > 0) {
      return null;
    }
    var voters = new ArrayList<Voter>();
    for (Voter listed : context.getVoterSet().voters()) {
      Voter reported =
          listed.nodeId() == config.localId()
              ? context.describeLocalVoter()
              : leader.getReportedVoters().get(listed.nodeId());
      if (reported == null || !reported.supports((short) 1)) {
        return "Voter %d has not reported support for kraft.version 1".formatted(listed.nodeId());
      }
      // A report from a disk that has been replaced since would make a voter of a lost directory.
      VoterProgress progress = leader.findVoter(listed.key());
      if (progress != null && !progress.isLastSender(reported.key())) {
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
        || Endpoint.find(voter.endpoints(), config.listenerName()) == null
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
      leader.getReportedVoters().put(voter.nodeId(), voter);
    } else if (!listed.isEquivalent(voter)) {
      LOG.info("Updating voter {} to {}", listed, voter);
      VotersRecord record = VoterRecords.toRecord(history.voterSet().with(voter));
      replica.appendControlRecords(leader, List.of(record));
    }
    return ErrorCode.NONE;
  }
}
