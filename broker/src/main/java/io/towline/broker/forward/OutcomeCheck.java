package io.towline.broker.forward;

import io.towline.broker.metadata.QuorumPosition;
import io.towline.metadata.MetadataImage;
import io.towline.network.ConnectionException;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.node.ControllerChannel;
import io.towline.node.PeerCapabilities;
import io.towline.node.QuorumLink;
import io.towline.protocol.Request;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.record.RecordBatch;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the committed log whether one sent copy of a change may have taken effect. It has
 * not if the log is complete up to a point after which the copy cannot commit, and has no record of
 * its {@link WriteSet}. Confined to the link's thread.
 */
final class OutcomeCheck {
  private static final int QUERY_TIMEOUT_MS = 2_000;

  /** What the log shows so far. */
  enum Result {
    UNDECIDED,
    NOT_APPLIED,
    MAYBE_APPLIED
  }

  private final QuorumLink link;
  private final ControllerChannel queries;
  private final RecentCommits commits;
  private final QuorumLink.Leader target;
  private final RequestSender sender;
  private final Request<?> change;
  private final RecentCommits.Reader reader;

  private @Nullable WriteSet writeSet;
  private @Nullable RecordBatch lastBatch;
  private boolean mayHaveApplied;
  private boolean isRefused;

  // The fields below are used only if the target does not enforce the epoch fence.
  private boolean isClosedByTarget;
  private boolean hasCopyEnded;
  private boolean isQueryInFlight;
  private @Nullable QuorumPosition barrier;

  /** Creates the check before {@code change} is sent on {@code lease}. */
  OutcomeCheck(
      QuorumLink link,
      ControllerChannel queries,
      RecentCommits commits,
      ConnectionPool.Lease lease,
      Request<?> change) {
    this.link = link;
    this.queries = queries;
    this.commits = commits;
    target = lease.leader();
    sender = lease.sender();
    this.change = change;
    reader = commits.openReader();
  }

  /**
   * Returns whether the target executes the copy only in its epoch. Voter changes bypass the
   * controller's engine, which enforces that. After a rollback, the registration is still that of
   * the Towline process, so the connection's peer must confirm its kind. Without a handshake the
   * copy is unsent, and the end of the attempt discards it.
   */
  boolean isFenced() {
    return !isRefused
        && !(change instanceof AddRaftVoterRequest || change instanceof RemoveRaftVoterRequest)
        && isRegisteredAsTowline()
        && sender.findHandshake().map(PeerCapabilities::isVersionConfirmed).orElse(true);
  }

  boolean isRegisteredAsTowline() {
    return enforcesFence(reader.getStartImage()) && enforcesFence(commits.getImage());
  }

  /** Notes the target's NOT_CONTROLLER, after which it appends nothing more for the copy. */
  void handleAnswer() {
    hasCopyEnded = true;
    isRefused = true;
  }

  /** Notes that the target's side has closed or reset the connection of the copy. */
  void handleReset() {
    isClosedByTarget = true;
  }

  /** Reads the new commits. An undecided check must be polled again. */
  Result pollResult() {
    Optional<List<RecordBatch>> batches = reader.readBatches();
    if (writeSet == null) {
      writeSet = new WriteSet(change, reader.getStartImage());
    }
    if (mayHaveApplied
        || batches.isEmpty()
        || batches.get().stream().anyMatch(writeSet::intersects)) {
      mayHaveApplied = true;
      return Result.MAYBE_APPLIED;
    }
    if (!batches.get().isEmpty()) {
      lastBatch = batches.get().getLast();
    }
    boolean isLogComplete =
        isFenced() ? lastBatch != null && lastBatch.leaderEpoch() > target.epoch() : pollBarrier();
    return isLogComplete ? Result.NOT_APPLIED : Result.UNDECIDED;
  }

  void close() {
    reader.close();
  }

  private boolean enforcesFence(MetadataImage image) {
    return PeerCapabilities.getControllerVersion(image.cluster(), target.nodeId())
        .isAtLeast(PeerVersion.RELEASE_0_3);
  }

  /**
   * Returns whether a record has committed that was appended after the copy had ended. Without the
   * fence, the copy may have executed in any epoch up to then.
   */
  private boolean pollBarrier() {
    if (barrier != null && (lastBatch == null || lastBatch.leaderEpoch() <= barrier.epoch())) {
      return lastBatch != null
          && lastBatch.leaderEpoch() == barrier.epoch()
          && lastBatch.endOffset() > barrier.endOffset();
    }
    if (!isQueryInFlight && (hasCopyEnded || isClosedByTarget)) {
      isQueryInFlight = true;
      CompletableFuture<?> query = hasCopyEnded ? queryBarrier() : probeTarget();
      Futures.handleResult(query, (_, _) -> isQueryInFlight = false);
    }
    return false;
  }

  private CompletableFuture<?> queryBarrier() {
    // A target that still leads in its epoch has not exited, whatever the probe has shown.
    int minEpoch = isRefused ? target.epoch() : target.epoch() + 1;
    return QuorumPosition.queryLeader(queries, QUERY_TIMEOUT_MS)
        .thenAccept(
            position -> barrier = position.filter(known -> known.epoch() >= minEpoch).orElse(null));
  }

  /**
   * After the end of the copy's own connection, a refusal shows that the process has ended, with
   * the copy in its sockets or queues. Alone it may come from a firewall, behind which the copy is
   * still being retransmitted.
   */
  private CompletableFuture<?> probeTarget() {
    RequestSender probe = link.connect(target.address(), "towline-probe");
    return probe
        .send(ApiVersionsRequest.DEFAULT, QUERY_TIMEOUT_MS)
        .whenComplete((_, failure) -> {
          probe.close();
          hasCopyEnded |=
              failure instanceof ConnectionException e
                  && e.getReason() == ConnectionException.Reason.REFUSED;
        });
  }
}
