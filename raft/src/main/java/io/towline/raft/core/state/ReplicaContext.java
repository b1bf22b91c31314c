package io.towline.raft.core.state;

import static java.util.Objects.requireNonNull;

import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.io.RaftEffects;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.log.CommittedVotersTracker;
import io.towline.raft.core.log.RaftLog;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.runtime.DiskQueue;
import io.towline.raft.core.runtime.Outbox;
import io.towline.raft.core.runtime.ReplicaClock;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.wire.ProbeResponse;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The collaborators that every part of the core shares. */
public record ReplicaContext(
    RaftConfig config,
    ReplicaClock clock,
    RandomGenerator random,
    DiskQueue disk,
    Outbox outbox,
    QuorumRequests requests,
    RaftLog log,
    CommittedVotersTracker committedVoters,
    Generations generations) {

  public static ReplicaContext create(
      RaftConfig config, StoredState stored, RaftEffects effects, long seed, ReplicaClock clock) {
    var disk = new DiskQueue(effects, clock);
    var outbox = new Outbox(effects, disk, config.timeouts().requestMs());
    var log = new RaftLog(config, disk, clock, stored);
    var committedVoters = new CommittedVotersTracker(config, log, disk, stored.committedVoters());
    return new ReplicaContext(
        config,
        clock,
        new SplittableRandom(seed),
        disk,
        outbox,
        new QuorumRequests(config, committedVoters::findRange),
        log,
        committedVoters,
        new Generations(config.localId(), stored.generations(), clock, disk, outbox));
  }

  public RequestTracker createTracker(OutboundRequest.Lane lane) {
    return new RequestTracker(outbox, clock, lane, config.timeouts().retryBackoffMs());
  }

  public VoterSet getVoterSet() {
    return log.getVoterHistory().voterSet();
  }

  public boolean isVoter() {
    return config.canVote() && getVoterSet().contains(config.localKey());
  }

  /**
   * Returns whether a recovery of {@code key} supersedes the voter with its node id. In a dynamic
   * quorum, another directory with that id is only an observer.
   */
  public boolean tracksGeneration(ReplicaKey key) {
    return log.getVoterHistory().kraftVersion() == 0 || getVoterSet().contains(key);
  }

  /** Stores the generations in {@code answer}, which this node may have lost. */
  public void recordGenerations(ProbeResponse answer) {
    var reported = new TreeMap<>(answer.knownGenerations());
    reported.remove(answer.senderId());
    if (tracksGeneration(answer.getSenderKey())) {
      reported.put(answer.senderId(), answer.senderGeneration());
    }
    generations.recordGenerations(reported);
  }

  /** Returns the address on which this node reaches {@code voter}; null for itself or if none. */
  public @Nullable RaftEndpoint findPeerEndpoint(Voter voter) {
    return voter.nodeId() == config.localId()
        ? null
        : RaftEndpoint.find(voter.endpoints(), config.listenerName());
  }

  public @Nullable RaftEndpoint findPeerEndpoint(int voterId) {
    Voter voter = getVoterSet().find(voterId);
    return voter == null ? null : findPeerEndpoint(voter);
  }

  /** Returns the address on which this node reaches the leader of {@code follower}. */
  public RaftEndpoint getLeaderEndpoint(Follower follower) {
    return requireNonNull(
        config.findLeaderEndpoint(
            follower.getLeaderId(), follower.getLeaderEndpoints(), log.getVoterHistory()));
  }

  /** Returns the local node as an entry of a dynamic voter set. */
  public Voter describeLocalVoter() {
    return new Voter(config.localKey(), config.localEndpoints(), (short) 0, (short) 1);
  }

  /** Returns whether the dynamic voter set has other listeners or versions for this node. */
  public boolean isLocalVoterOutdated() {
    Voter listed = getVoterSet().find(config.localId());
    return log.getVoterHistory().kraftVersion() > 0
        && listed != null
        && listed.key().equals(config.localKey())
        && !listed.isEquivalent(describeLocalVoter());
  }
}
