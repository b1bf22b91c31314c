package io.towline.raft.core.state;

import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes the state of a {@link Replica} as an immutable value that any thread may read. */
final class QuorumViews {
  private static final int SLOW_WRITE_MS = 100;

  private QuorumViews() {}

  static QuorumView createView(
      ReplicaContext context, Replica replica, @Nullable String recoveryStatus) {
    Role role = replica.getRole();
    RaftLog log = context.log();
    Follower follower = replica.findFollower();
    List<RaftEndpoint> endpoints = follower == null ? List.of() : follower.getLeaderEndpoints();
    long highWatermark = log.getHighWatermark();
    boolean isCaughtUp =
        follower != null
            && follower.hasLeaderContact()
            && replica.getRecoveryPhase() == RecoveryPhase.CURRENT
            && follower.getLeaderHighWatermark() >= 0
            && follower.getLeaderHighWatermark() <= highWatermark;
    if (role instanceof Leader leader) {
      highWatermark = leader.getHighWatermark();
      isCaughtUp = highWatermark >= 0;
    }
    if (role instanceof Leader || role instanceof Role.Resigned) {
      endpoints = context.config().localEndpoints();
    }
    return new QuorumView(
        getRoleName(role),
        replica.getElection(),
        endpoints,
        replica.isLeaderAvailable(),
        follower != null && follower.hasLeaderContact(),
        highWatermark,
        log.getView(),
        log.getVoterHistory(),
        context.committedVoters().findRange(),
        isCaughtUp,
        replica.getRecoveryPhase(),
        recoveryStatus,
        replica.isLogIntact()
            && (replica.getRecoveryPhase().isRecovering() || !context.outbox().isWithholding()),
        !context.outbox().isWithholding(),
        context.config().canVote()
            && !replica.isLeaderAvailable()
            && context.disk().getStallMs() >= SLOW_WRITE_MS);
  }

  private static RoleName getRoleName(Role role) {
    return switch (role) {
      case Role.Unattached _ -> RoleName.UNATTACHED;
      case Role.Prospective _ -> RoleName.PROSPECTIVE;
      case Role.Candidate _ -> RoleName.CANDIDATE;
      case Role.Resigned _ -> RoleName.RESIGNED;
      case Follower _ -> RoleName.FOLLOWER;
      case Leader _ -> RoleName.LEADER;
    };
  }
}
