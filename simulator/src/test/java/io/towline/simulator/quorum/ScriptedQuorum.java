package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A converged quorum that a test drives step by step. The safety checks run throughout. */
public final class ScriptedQuorum {
  private static final int TIMEOUT_MS = 30_000;

  public final QuorumCluster cluster;
  public final SimulatedNetwork network;
  private final Scheduler scheduler;

  public ScriptedQuorum(ClusterSpec spec) {
    this(spec, 0);
  }

  public ScriptedQuorum(ClusterSpec spec, long seed) {
    this(spec, seed, false);
  }

  public ScriptedQuorum(ClusterSpec spec, long seed, boolean isWitnessInMemory) {
    // The fan-out's check of a snapshot would hide the receiver's, which a script must reach.
    this(spec, seed, isWitnessInMemory, QuorumCluster::disableFanOut);
  }

  private ScriptedQuorum(
      ClusterSpec spec, long seed, boolean isWitnessInMemory, Consumer<QuorumCluster> setup) {
    scheduler = new Scheduler(seed);
    cluster = new QuorumCluster(scheduler, spec, DigestStateMachine::new);
    setup.accept(cluster);
    network = cluster.getNetwork();
    cluster.setWitnessInMemory(isWitnessInMemory);
    cluster.startAll();
    waitUntil(() -> cluster.hasConverged(1));
  }

  public static ScriptedQuorum createWithFanOut(ClusterSpec spec) {
    return new ScriptedQuorum(spec, 0, false, _ -> {});
  }

  public static ScriptedQuorum createWithRelays(ClusterSpec spec) {
    return new ScriptedQuorum(spec, 0, false, QuorumCluster::enableFixedRelayTree);
  }

  public QuorumNode getLeader() {
    waitUntil(() ->
        cluster.findLeader() != null
            && DigestStateMachine.get(cluster.findLeader().getHost()).isLeading());
    return cluster.findLeader();
  }

  /** Returns the voters other than the leader, in the order of their ids. */
  public List<QuorumNode> getFollowers() {
    QuorumNode leader = getLeader();
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(leader) && leader.getView().voterSet().contains(node.getKey()))
        .toList();
  }

  /** Returns the highest epoch of any running node. */
  public int getEpoch() {
    return cluster.getNodes().stream()
        .filter(node -> node.findHost() != null)
        .mapToInt(node -> node.getView().epoch())
        .max()
        .orElseThrow();
  }

  public long getCommitOffset() {
    return cluster.getChecker().getCommitOffset();
  }

  public long getNowMs() {
    return scheduler.getNowMs();
  }

  public void runFor(long durationMs) {
    scheduler.runFor(durationMs);
  }

  public void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT_MS)).as(cluster::describeNodes).isTrue();
  }

  public void appendRecord(QuorumNode node) {
    DigestStateMachine.get(node.getHost()).appendBatch(1);
  }

  /** Commits one record, under whichever leader manages to, and returns the commit offset. */
  public long commitRecord() {
    QuorumNode leader;
    long targetOffset;
    do {
      QuorumNode current = getLeader();
      long endOffset = current.getView().log().endOffset() + 1;
      appendRecord(current);
      waitUntil(() ->
          current.getHost().getDeliveredOffset() >= endOffset
              || !current.equals(cluster.findLeader()));
      leader = current;
      targetOffset = endOffset;
    } while (leader.getHost().getDeliveredOffset() < targetOffset);
    return getCommitOffset();
  }

  /** Commits one record and waits until every node has recovered and delivered it. */
  public void waitForConvergence() {
    long offset = commitRecord();
    waitUntil(() -> cluster.hasConverged(offset));
  }

  public void pause(QuorumNode node, long durationMs) {
    node.getHost().getProcess().pause();
    runFor(durationMs);
    node.getHost().getProcess().resume();
  }

  /** Drops the first leader's messages until a successor leads, and resets no connection. */
  public QuorumNode deposeFirstLeader() {
    QuorumNode deposed = getLeader();
    runFor(200);
    network.setLossProbability(
        message -> message.sourceId() == 1 || message.destinationId() == 1 ? 1 : 0);
    waitUntil(() -> cluster.getChecker().getLatestLeaderEpoch() == 2);
    return deposed;
  }

  public SimulatedNetwork.BlockRule isolate(QuorumNode... nodes) {
    return network.partition(Stream.of(nodes).map(QuorumNode::getId).collect(Collectors.toSet()));
  }

  /** Writes a snapshot of everything that {@code node} has delivered, and applies retention. */
  public void writeSnapshot(QuorumNode node) {
    DigestStateMachine.get(node.getHost()).writeSnapshot();
    runFor(10);
  }

  public <R extends Response> R call(QuorumNode node, Request<R> request, Class<R> responseType) {
    var responses = new ArrayList<Response>();
    cluster.sendRequest(node, request, responses::add);
    waitUntil(() -> !responses.isEmpty());
    return responseType.cast(responses.getFirst());
  }

  /** Returns a list that receives the role changes and election messages from now on. */
  public List<String> startTrace() {
    var lines = new ArrayList<String>();
    scheduler.setTraceConsumer(lines::add);
    network.addSendListener(message -> {
      if (message.body() instanceof VoteRequest
          || message.body() instanceof VoteResponse
          || message.body() instanceof EndQuorumEpochRequest) {
        lines.add(MessageTrace.format(message));
      }
    });
    return lines;
  }
}
