package io.towline.raft.core;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.raft.FetchSources;
import io.towline.raft.RaftListener;
import io.towline.raft.core.election.Campaign;
import io.towline.raft.core.election.CandidacyCheck;
import io.towline.raft.core.election.EpochHandler;
import io.towline.raft.core.election.ForkCheck;
import io.towline.raft.core.election.Leadership;
import io.towline.raft.core.election.Resignation;
import io.towline.raft.core.election.VoteHandler;
import io.towline.raft.core.fetch.FetchServer;
import io.towline.raft.core.fetch.Fetcher;
import io.towline.raft.core.fetch.LeaderConfirmation;
import io.towline.raft.core.fetch.LeaderDiscovery;
import io.towline.raft.core.handover.LeaderHealth;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.recovery.Recovery;
import io.towline.raft.core.runtime.Outbox;
import io.towline.raft.core.runtime.ReplicaClock;
import io.towline.raft.core.state.Follower;
import io.towline.raft.core.state.Generations;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.Role;
import io.towline.raft.core.voters.MembershipClient;
import io.towline.raft.core.voters.ObserverIdCheck;
import io.towline.raft.core.voters.QuorumDescriber;
import io.towline.raft.core.voters.VoterChanges;
import io.towline.raft.core.voters.VoterUpdates;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One voter or observer of the metadata quorum. It dispatches each input to the handler of its
 * topic, and polls those handlers in a fixed order.
 */
public final class RaftCore extends AbstractReplica {
  private final RaftEffects effects;
  private final Replica replica;
  private final Recovery recovery;
  private final Leadership leadership;
  private final Resignation resignation;
  private final LeaderHealth health;
  private final Campaign campaign;
  private final VoteHandler voteHandler;
  private final CandidacyCheck candidacyCheck;
  private final EpochHandler epochHandler;
  private final FetchServer fetchServer;
  private final LeaderConfirmation confirmation;
  private final Fetcher fetcher;
  private final LeaderDiscovery discovery;
  private final QuorumDescriber describer;
  private final VoterChanges voterChanges;
  private final VoterUpdates voterUpdates;
  private final MembershipClient membershipClient;
  private final ObserverIdCheck observerIdCheck;
  private @Nullable QuorumView publishedView;

  /** Creates a replica, which may submit disk tasks at once. {@code seed} fixes its timeouts. */
  public RaftCore(
      RaftConfig config,
      StoredState stored,
      RaftEffects effects,
      RaftListener listener,
      ObserverRegistry observers,
      long seed,
      long monotonicMs,
      long wallClockMs) {
    super(
        ReplicaContext.create(
            config, stored, effects, seed, new ReplicaClock(monotonicMs, wallClockMs)),
        listener);
    this.effects = effects;
    replica = new Replica(context, stored.election());
    recovery = new Recovery(context, replica, stored);
    leadership = new Leadership(context, replica);
    resignation = new Resignation(context, replica, leadership);
    campaign = new Campaign(context, replica, leadership);
    var forkCheck = new ForkCheck(context, replica);
    voteHandler = new VoteHandler(context, replica, recovery, forkCheck);
    candidacyCheck = new CandidacyCheck(context, replica, this::answerVote);
    epochHandler = new EpochHandler(context, replica, leadership, forkCheck);
    confirmation = new LeaderConfirmation(replica);
    health = new LeaderHealth(context, replica, leadership, observers.getContacts(), effects);
    fetchServer = new FetchServer(context, replica, observers, health::handleReport);
    fetcher = new Fetcher(context, replica, delivery, effects);
    discovery = new LeaderDiscovery(context, replica);
    describer = new QuorumDescriber(context, replica, observers);
    voterChanges = new VoterChanges(context, replica, observers);
    voterUpdates = new VoterUpdates(context, replica, voterChanges);
    membershipClient = new MembershipClient(context, replica);
    observerIdCheck = new ObserverIdCheck(context, replica);
  }

  @Override
  public void setTime(long monotonicMs, long wallClockMs) {
    context.clock().setTime(monotonicMs, wallClockMs);
  }

  @Override
  public long poll() {
    context.clock().beginPoll();
    context.committedVoters().poll();
    // A new role may have work of its own at once.
    Role role;
    do {
      role = replica.getRole();
      recovery.poll();
      candidacyCheck.poll();
      observerIdCheck.poll();
      if (!observerIdCheck.isFetchDelayed()) {
        fetcher.poll();
      }
      campaign.poll();
      fetchServer.recordVerifiedFetches();
      leadership.updateHighWatermark();
      confirmation.poll(this::dispatchRequest);
      voterChanges.poll();
      health.poll();
      leadership.poll();
      resignation.poll();
    } while (!role.equals(replica.getRole()));
    context.committedVoters().poll();
    discovery.poll();
    membershipClient.poll();
    if (maintenance.poll() && replica.getRole() instanceof Leader leader) {
      leadership.storeSoleVoterCommit(leader);
    }
    if (replica.getRole() instanceof Leader leader) {
      effects.publishMajorityContact(leader.getMajorityContactMonotonicMs());
    }
    QuorumView view = replica.getView();
    // The view goes first, so that a listener that acts on a commit finds it there.
    if (!view.equals(publishedView)) {
      publishedView = view;
      effects.publishView(view);
    }
    voterUpdates.poll();
    delivery.poll();
    delivery.reportLeader(getReportedLeaderId(), replica.getEpoch());
    // After delivery, so that a client's response does not wait for a write to every voter.
    fetchServer.poll();
    return context.clock().endPoll();
  }

  @Override
  public void handleRequest(InboundRequest inbound) {
    if (!confirmation.tryHoldRequest(inbound)) {
      dispatchRequest(inbound);
    }
  }

  private void dispatchRequest(InboundRequest inbound) {
    String listenerName = inbound.listenerName();
    Outbox outbox = context.outbox();
    switch (inbound.request()) {
      case FetchRequest request -> {
        recovery.recordSenderAddress(request);
        fetchServer.handleFetch(inbound, request);
      }
      case FetchSnapshotRequest request -> fetchServer.handleFetchSnapshot(inbound, request);
      case VoteRequest request -> candidacyCheck.handleVote(inbound, request);
      case BeginQuorumEpochRequest request ->
          outbox.respond(inbound, epochHandler.handleBegin(request, listenerName));
      case EndQuorumEpochRequest request ->
          outbox.respond(inbound, epochHandler.handleEnd(request, listenerName));
      case DescribeQuorumRequest request ->
          outbox.respond(inbound, describer.handleDescribe(request, inbound));
      case UpdateRaftVoterRequest request ->
          outbox.respond(inbound, voterUpdates.handleUpdate(request, listenerName));
      case AddRaftVoterRequest request -> voterChanges.handleAdd(inbound, request);
      case RemoveRaftVoterRequest request -> voterChanges.handleRemove(inbound, request);
      default -> throw new IllegalArgumentException("Not a quorum request: " + inbound.request());
    }
  }

  private void answerVote(InboundRequest inbound, boolean mayGrant) {
    var request = (VoteRequest) inbound.request();
    context
        .outbox()
        .respond(
            inbound,
            replica.persistOnce(
                () -> voteHandler.handleVote(request, inbound.listenerName(), mayGrant)));
  }

  @Override
  public void append(int epoch, ByteBuffer batch) {
    leadership.append(epoch, batch);
  }

  @Override
  public void setFetchSources(FetchSources sources) {
    fetcher.setSources(sources);
  }

  @Override
  public void resign(int epoch) {
    if (replica.getRole() instanceof Leader leader && epoch == replica.getEpoch()) {
      leadership.beginHandover(leader, -1, "requested by the state machine");
    }
  }

  @Override
  public CompletableFuture<Void> upgradeKraftVersion(int epoch, boolean isValidateOnly) {
    return voterUpdates.upgradeKraftVersion(epoch, isValidateOnly);
  }

  @Override
  public void supersedeDirectory(int nodeId) {
    // The node's next recovery exceeds this value, since it takes the wall clock.
    Generations generations = context.generations();
    generations.recordGeneration(nodeId, generations.getGeneration(nodeId) + 1, () -> {});
  }

  @Override
  public void beginShutdown() {
    resignation.beginShutdown();
  }

  @Override
  public boolean isShutdownComplete() {
    return resignation.isShutdownComplete(delivery.getDeliveredOffset());
  }

  /** Returns the leader for the listener, which must hold all earlier epochs before it leads. */
  private int getReportedLeaderId() {
    if (replica.getRole() instanceof Leader leader
        && delivery.getDeliveredOffset() > leader.getEpochStartOffset()) {
      return context.config().localId();
    }
    Follower follower = replica.findFollower();
    return follower == null ? ElectionState.NO_LEADER : follower.getLeaderId();
  }
}
