package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.wire.RequestChecks;

/**
 * Answers the requests of a {@link SourceFetcher} as a pure function of a {@link QuorumView}, on
 * any thread. It never reports a divergence, since this node's log may be the shorter one.
 */
public final class RelayPolicy {
  private final RaftConfig config;
  private final FetchPolicy fetchPolicy;

  public RelayPolicy(RaftConfig config) {
    this.config = config;
    fetchPolicy = new FetchPolicy(config);
  }

  /**
   * Returns whether {@code view} is of a follower that the leader of its epoch keeps current. A
   * committed record of that epoch shows that no forced recovery has discarded the earlier ones.
   */
  public static boolean canServe(QuorumView view) {
    return view.role() == RoleName.FOLLOWER
        && view.hasLeaderContact()
        && view.recoveryPhase() == RecoveryPhase.CURRENT
        && view.highWatermark() > 0
        && view.log().getPositionAt(view.highWatermark()).epoch() == view.epoch();
  }

  /** Returns whether {@code call} is not for {@link FetchPolicy#decideResponse}. */
  public boolean isApplicable(QuorumView view, FetchCall call) {
    return !config.isStrict()
        && fetchPolicy.isAddressed(call)
        && switch (call.kind()) {
          case REPLICA -> false;
          case COMMITTED -> view.role() != RoleName.LEADER;
          case HIGH_WATERMARK -> true;
        };
  }

  /** Decides on {@code call}, whose deadline has passed unless {@code canWait}. */
  public FetchDecision decideResponse(QuorumView view, FetchCall call, boolean canWait) {
    boolean isWaiting = canWait && call.maxWaitMs() > 0;
    if (!call.isWellFormed()) {
      return FetchPolicy.rejectPartition(view, call, ErrorCode.INVALID_REQUEST);
    }
    if (call.epoch() != view.epoch() || !(canServe(view) || view.role() == RoleName.LEADER)) {
      // Only a new leader is worth an early reply. If just this node fails, the sender's hedge
      // acts.
      return isWaiting && !(view.isLeaderAvailable() && view.epoch() > call.epoch())
          ? new FetchDecision.Park(false)
          : FetchPolicy.rejectPartition(view, call, RequestChecks.checkLeader(view, call.epoch()));
    }
    // A log that ends in an earlier epoch is behind, however long it is.
    boolean hasRecords =
        call.fetchOffset() < view.highWatermark() || call.position().epoch() < view.epoch();
    if (!hasRecords && isWaiting) {
      return new FetchDecision.Park(true);
    }
    if (!hasRecords || call.kind() == FetchKind.HIGH_WATERMARK) {
      return new FetchDecision.Reply(fetchPolicy.buildResponse(view, call, Records.EMPTY), true);
    }
    FetchResponse redirection = fetchPolicy.findRedirection(view, call);
    if (redirection == null && (config.canVote() || !fetchPolicy.needsNewSnapshot(view, call))) {
      return new FetchDecision.Serve(view.highWatermark());
    }
    // A broker's listeners have no FetchSnapshot, so the sender continues with a voter.
    return config.canVote() && redirection != null && FetchPolicy.offersSnapshot(redirection)
        ? new FetchDecision.Reply(redirection, false)
        : FetchPolicy.rejectPartition(view, call, ErrorCode.OFFSET_OUT_OF_RANGE);
  }
}
