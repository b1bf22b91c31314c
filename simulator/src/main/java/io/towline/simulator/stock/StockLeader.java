package io.towline.simulator.stock;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.LeaderChangeMessage;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.core.fetch.FetchDecision;
import io.towline.raft.core.fetch.FetchPolicy;
import io.towline.raft.core.fetch.QuorumResponseReader;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.RequestChecks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Stock's side of Fetch. A match offset changes only on a valid Fetch, so it survives a follower's
 * loss of its disk for the whole of a snapshot download.
 */
final class StockLeader {
  private record ParkedFetch(
      InboundRequest inbound, FetchCall call, QuorumView arrivalView, long deadlineMs) {}

  private final StockState state;
  private final ReplicaContext context;
  private final FetchPolicy fetchPolicy;
  private final QuorumResponseReader reader;
  private final Map<Integer, Long> matchOffsets = new HashMap<>();
  private final Set<Integer> contactIds = new HashSet<>();
  private final List<ParkedFetch> parked = new ArrayList<>();
  private long epochStartOffset;

  StockLeader(StockState state) {
    this.state = state;
    context = state.context;
    fetchPolicy = new FetchPolicy(state.config);
    reader = new QuorumResponseReader(context);
  }

  long getEpochStartOffset() {
    return epochStartOffset;
  }

  void beginEpoch() {
    int epoch = state.getEpoch();
    int localId = state.config.localId();
    state.enterRole(
        RoleName.LEADER, new ElectionState(epoch, localId, null), state.config.localEndpoints());
    epochStartOffset = state.log.getEnd().endOffset();
    matchOffsets.clear();
    restartCheckQuorum();
    var record = new LeaderChangeMessage((short) 0, localId, List.of(), List.of());
    state.log.appendAsLeader(epoch, ControlRecords.buildBatch(0, epoch, 0, List.of(record)));
  }

  void resign() {
    state.successors =
        context.getVoterSet().voters().stream()
            .map(Voter::key)
            .filter(key -> key.nodeId() != state.config.localId())
            .sorted(Comparator.comparingLong(key -> -matchOffsets.getOrDefault(key.nodeId(), -1L)))
            .toList();
    state.enterRole(RoleName.RESIGNED, state.election, state.leaderEndpoints);
    state.restartElectionTimer();
  }

  void poll() {
    if (state.role == RoleName.LEADER) {
      updateHighWatermark();
      context.getVoterSet().voters().forEach(this::announceWhenReady);
      if (context.getVoterSet().size() > 1 && state.clock.hasExpired(state.deadlineMs)) {
        resign();
      }
    }
    parked.removeIf(this::tryAnswer);
  }

  void handleFetch(InboundRequest inbound, FetchRequest request) {
    FetchCall call = FetchCall.parse(request, inbound.version(), inbound.listenerName());
    QuorumView view = state.getView();
    if (fetchPolicy.decideResponse(view, call, -1, false).isValid()
        && FetchPolicy.isVoter(view, call.replicaKey())) {
      matchOffsets.put(call.replicaKey().nodeId(), call.fetchOffset());
      recordContact(call.replicaKey().nodeId());
    }
    parked.add(new ParkedFetch(inbound, call, view, state.clock.getNowMs() + call.maxWaitMs()));
  }

  void handleFetchSnapshot(InboundRequest inbound, FetchSnapshotRequest request) {
    if (request.replicaId() == state.config.localId()) {
      throw state.createFatalError("a FetchSnapshot under its own id");
    }
    if (reader.serveSnapshot(state.getView(), inbound, request)
        && context.getVoterSet().find(request.replicaId()) != null) {
      recordContact(request.replicaId());
    }
  }

  DescribeQuorumResponse describeQuorum() {
    boolean isLeader = state.role == RoleName.LEADER;
    var voters = new ArrayList<DescribeQuorumResponse.ReplicaState>();
    for (Voter voter : isLeader ? context.getVoterSet().voters() : List.<Voter>of()) {
      long endOffset = getMatchOffset(voter, state.log.getEnd().endOffset());
      voters.add(
          new DescribeQuorumResponse.ReplicaState(voter.nodeId(), Uuid.ZERO, endOffset, -1, -1));
    }
    var partition =
        new DescribeQuorumResponse.Partition(
            0,
            (isLeader ? ErrorCode.NONE : ErrorCode.NOT_LEADER_OR_FOLLOWER).code(),
            "",
            isLeader ? state.config.localId() : 0,
            isLeader ? state.getEpoch() : 0,
            state.leaderHighWatermark,
            voters,
            List.of());
    var topic = new DescribeQuorumResponse.Topic(MetadataPartition.TOPIC_NAME, List.of(partition));
    return new DescribeQuorumResponse((short) 0, "", List.of(topic), List.of());
  }

  private long getMatchOffset(Voter voter, long localOffset) {
    return voter.nodeId() == state.config.localId()
        ? localOffset
        : matchOffsets.getOrDefault(voter.nodeId(), -1L);
  }

  private void updateHighWatermark() {
    VoterSet voterSet = context.getVoterSet();
    long[] offsets =
        voterSet.voters().stream()
            .mapToLong(voter -> getMatchOffset(voter, state.log.getDurableOffset()))
            .sorted()
            .toArray();
    long offset = offsets[offsets.length - voterSet.getMajoritySize()];
    if (offset > epochStartOffset && offset > state.leaderHighWatermark) {
      state.leaderHighWatermark = offset;
      state.log.advanceHighWatermark(offset);
    }
  }

  private boolean tryAnswer(ParkedFetch fetch) {
    QuorumView view = state.getView();
    // 4.4 wakes a parked Fetch when the high watermark moves; 3.9 only for records.
    long knownHighWatermark = state.isRelease4 ? fetch.arrivalView.highWatermark() : Long.MAX_VALUE;
    FetchCall call = fetch.call;
    FetchResponse response;
    switch (fetchPolicy.decideResponse(view, call, knownHighWatermark, true)) {
      case FetchDecision.Serve(long toOffset) -> {
        reader.serveRecords(view, fetch.inbound, call, toOffset);
        return true;
      }
      case FetchDecision.Reply reply ->
          response = call.isProbe() ? rejectProbe(view, call) : reply.response();
      case FetchDecision.Park _ -> {
        if (!state.clock.hasExpired(fetch.deadlineMs)) {
          return false;
        }
        response = fetchPolicy.buildResponse(fetch.arrivalView, call, Records.EMPTY);
      }
    }
    context.outbox().respond(fetch.inbound, response);
    return true;
  }

  /** Stock answers a probe like any other Fetch of an old epoch, and does not describe itself. */
  private static FetchResponse rejectProbe(QuorumView view, FetchCall call) {
    return FetchPolicy.rejectPartition(view, call, RequestChecks.checkLeader(view, call.epoch()))
        .response();
  }

  private void recordContact(int voterId) {
    contactIds.add(voterId);
    if (contactIds.size() + 1 >= context.getVoterSet().getMajoritySize()) {
      restartCheckQuorum();
    }
  }

  private void restartCheckQuorum() {
    contactIds.clear();
    state.deadlineMs = state.clock.getNowMs() + state.config.timeouts().fetchMs() * 3L / 2;
  }

  private void announceWhenReady(Voter voter) {
    RaftEndpoint endpoint = context.findPeerEndpoint(voter);
    if (endpoint != null && state.requests.isReady(voter.nodeId())) {
      state.requests.send(
          voter.nodeId(),
          endpoint,
          context.requests().buildBeginEpoch(voter.key(), state.getEpoch()),
          BeginQuorumEpochResponse.class,
          response -> {
            state.requests.delayNextRequest(voter.nodeId(), state.config.timeouts().fetchMs() / 2);
            handleBeginEpochResponse(response);
          },
          _ -> {});
    }
  }

  /**
   * Stock ignores a response with BROKER_NOT_AVAILABLE. It halts at CLUSTER_AUTHORIZATION_FAILED
   * and logs any other top-level error, which no voter has a reason to send.
   */
  private void handleBeginEpochResponse(BeginQuorumEpochResponse response) {
    ErrorCode error = ErrorCode.forCode(response.errorCode());
    if (error == ErrorCode.BROKER_NOT_AVAILABLE) {
      return;
    }
    LeaderHint hint = LeaderHint.read(response, state.config.listenerName());
    if (error != ErrorCode.NONE || hint == null) {
      throw state.createFatalError("unexpected " + response);
    }
    state.acceptResponse(hint, response.topics().getFirst().partitions().getFirst().errorCode());
  }
}
