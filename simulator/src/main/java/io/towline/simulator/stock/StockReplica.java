package io.towline.simulator.stock;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterResponseBuilder;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.RaftListener;
import io.towline.raft.core.AbstractReplica;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.runtime.Outbox;
import io.towline.raft.core.runtime.ReplicaClock;
import io.towline.raft.core.state.ReplicaContext;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * A stock voter of a static quorum, or a stock observer of any quorum. It shares Towline's log and
 * its classification of Fetch requests, which the fixtures pin to stock's.
 */
public final class StockReplica extends AbstractReplica {
  private final RaftEffects effects;
  private final StockState state;
  private final StockLeader leader;
  private final StockElections elections;
  private final StockFetcher fetcher;
  private long shutdownDeadlineMs = Long.MAX_VALUE;

  /** Creates a model of release 4.4 if {@code isRelease4}, otherwise of 3.9. */
  public StockReplica(
      RaftConfig config,
      StoredState stored,
      RaftEffects effects,
      RaftListener listener,
      boolean isRelease4,
      long seed,
      long monotonicMs) {
    super(
        ReplicaContext.create(config, stored, effects, seed, new ReplicaClock(monotonicMs, 0)),
        listener);
    this.effects = effects;
    state = new StockState(context, stored.election(), isRelease4);
    leader = new StockLeader(state);
    elections = new StockElections(state, leader::beginEpoch);
    fetcher = new StockFetcher(state, delivery);
    effects.publishView(state.getView());
  }

  @Override
  public void setTime(long monotonicMs, long wallClockMs) {
    // Stock counts the time of a pause, so the clock advances in steps too small to be one.
    ReplicaClock clock = context.clock();
    do {
      clock.setTime(Math.min(monotonicMs, clock.getMonotonicMs() + 50), wallClockMs);
    } while (clock.getMonotonicMs() < monotonicMs);
  }

  @Override
  public long poll() {
    context.clock().beginPoll();
    int generation;
    do {
      generation = state.generation;
      elections.poll();
      leader.poll();
      fetcher.poll();
    } while (generation != state.generation);
    maintenance.poll();
    // Stock writes its state synchronously, so nothing can see a leadership that is not durable.
    if (state.role != RoleName.LEADER || !context.outbox().isWithholding()) {
      effects.publishView(state.getView());
    }
    delivery.poll();
    boolean isLeading =
        state.role == RoleName.LEADER
            && delivery.getDeliveredOffset() > leader.getEpochStartOffset();
    delivery.reportLeader(isLeading ? state.config.localId() : -1, state.getEpoch());
    return context.clock().endPoll();
  }

  @Override
  public void handleRequest(InboundRequest inbound) {
    Outbox outbox = context.outbox();
    switch (inbound.request()) {
      case FetchRequest request -> leader.handleFetch(inbound, request);
      case FetchSnapshotRequest request -> leader.handleFetchSnapshot(inbound, request);
      case VoteRequest request -> outbox.respond(inbound, elections.handleVote(request));
      case BeginQuorumEpochRequest request ->
          outbox.respond(inbound, elections.handleBegin(request));
      case EndQuorumEpochRequest request -> outbox.respond(inbound, elections.handleEnd(request));
      case DescribeQuorumRequest _ -> outbox.respond(inbound, leader.describeQuorum());
      case UpdateRaftVoterRequest _ ->
          outbox.respond(
              inbound,
              new UpdateRaftVoterResponseBuilder()
                  .setErrorCode(ErrorCode.UNSUPPORTED_VERSION.code())
                  .build());
      default -> throw new IllegalArgumentException("Not modelled: " + inbound.request());
    }
  }

  @Override
  public void append(int epoch, ByteBuffer batch) {
    if (state.role == RoleName.LEADER && epoch == state.getEpoch()) {
      context.log().appendAsLeader(epoch, batch);
    }
  }

  @Override
  public void resign(int epoch) {
    if (state.role == RoleName.LEADER && epoch == state.getEpoch()) {
      leader.resign();
    }
  }

  @Override
  public CompletableFuture<Void> upgradeKraftVersion(int epoch, boolean isValidateOnly) {
    return CompletableFuture.failedFuture(
        new IllegalArgumentException("The model of stock leads static quorums only"));
  }

  @Override
  public void beginShutdown() {
    resign(state.getEpoch());
    long waitMs = state.role == RoleName.RESIGNED ? state.config.timeouts().requestMs() : 0;
    shutdownDeadlineMs = context.clock().getNowMs() + waitMs;
  }

  @Override
  public boolean isShutdownComplete() {
    return shutdownDeadlineMs != Long.MAX_VALUE
        && (state.role == RoleName.FOLLOWER || context.clock().getNowMs() >= shutdownDeadlineMs);
  }
}
