package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ControllerReport;
import io.towline.protocol.extension.GenerationReport;
import io.towline.protocol.extension.HealthReport;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import io.towline.raft.core.state.Generations;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.state.VoterProgress;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Serves the Fetch and FetchSnapshot requests that reach the core, and records their progress. */
public final class FetchServer {

  private static final int MAX_TRACKED_SENDER_COUNT = 10_000;
  private static final int IDLE_RESPONSE_INTERVAL_MS = 1000;

  /**
   * A Fetch that waits for its response.
   *
   * @param voter null for an observer, and for a sender that {@link VoterKeyCheck} has not verified
   */
  private record ParkedFetch(
      InboundRequest inbound, FetchCall call, long deadlineMs, @Nullable VoterProgress voter) {}

  private final ReplicaContext context;
  private final Replica replica;
  private final ObserverRegistry observers;
  private final BiConsumer<ReplicaKey, HealthReport> reportListener;
  private final FetchPolicy fetchPolicy;
  private final QuorumResponseReader reader;
  private final ObserverEpochMonitor epochMonitor;
  private final VoterKeyCheck keyCheck;
  private final List<ParkedFetch> parked = new ArrayList<>();

  /** By node id, for senders whose Fetch version does not carry their high watermark. */
  private final Map<Integer, Long> sentHighWatermarks = new HashMap<>();

  public FetchServer(
      ReplicaContext context,
      Replica replica,
      ObserverRegistry observers,
      BiConsumer<ReplicaKey, HealthReport> reportListener) {
    this.context = context;
    this.replica = replica;
    this.observers = observers;
    this.reportListener = reportListener;
    fetchPolicy = new FetchPolicy(context.config());
    reader = new QuorumResponseReader(context);
    keyCheck = new VoterKeyCheck(context, replica);
    epochMonitor = new ObserverEpochMonitor(context, replica);
  }

  /** Records the sender's progress. {@link #poll} answers, after the high watermark has moved. */
  public void handleFetch(InboundRequest inbound, FetchRequest request) {
    FetchCall call = FetchCall.parse(request, inbound.version(), inbound.listenerName());
    GenerationReport report =
        call.isProbe() && fetchPolicy.isAddressed(call) ? GenerationReport.read(request) : null;
    if (report != null
        && context.tracksGeneration(new ReplicaKey(report.senderId(), report.directoryId()))) {
      context
          .generations()
          .recordGeneration(
              report.senderId(), report.generation(), () -> answerReport(inbound, call, report));
      return;
    }
    if (report != null) {
      answerReport(inbound, call, report);
      return;
    }
    if (call.epoch() == replica.getEpoch() && fetchPolicy.isAddressed(call)) {
      keyCheck.recordFetch(call, inbound.connection());
    }
    processFetch(inbound, request, call);
  }

  private void processFetch(InboundRequest inbound, FetchRequest request, FetchCall call) {
    QuorumView view = replica.getView();
    FetchDecision decision = fetchPolicy.decideResponse(view, call, Long.MAX_VALUE, true);
    int waitMs = call.maxWaitMs();
    long wallClockMs = context.clock().getWallClockMs();
    VoterProgress voter = isAccepted(decision) ? recordVoterContact(call.replicaKey()) : null;
    if (voter != null) {
      voter.getFetchSequence().recordRequest(inbound.connection());
    }
    if (voter != null && decision.isValid()) {
      voter.recordValidFetch(call.fetchOffset(), view.log().endOffset(), wallClockMs);
      waitMs = Math.min(waitMs, getVoterWaitMs(voter, call, view, decision));
    } else if (voter != null) {
      voter.recordInvalidFetch();
    } else if (decision.isValid() && !FetchPolicy.isVoter(view, call.replicaKey())) {
      long readLimit = fetchPolicy.getReadLimit(view, call.replicaKey());
      observers.recordFetch(
          view.epoch(), call.replicaKey(), call.fetchOffset(), readLimit, wallClockMs);
    }
    if (decision instanceof FetchDecision.Reply reply && !reply.isValid()) {
      context.outbox().respond(inbound, reply.response());
    } else {
      parked.add(new ParkedFetch(inbound, call, context.clock().getNowMs() + waitMs, voter));
    }
    if (fetchPolicy.isObserverInLaterEpoch(view, call)) {
      epochMonitor.recordRequest(call);
    }
    recordSender(view, call, request);
  }

  public void handleFetchSnapshot(InboundRequest inbound, FetchSnapshotRequest request) {
    if (reader.serveSnapshot(replica.getView(), inbound, request)) {
      Uuid directoryId = SnapshotPolicy.getPartition(request).replicaDirectoryId();
      recordVoterContact(new ReplicaKey(request.replicaId(), directoryId));
    }
  }

  /** Records each parked Fetch whose sender has been verified since it arrived. */
  public void recordVerifiedFetches() {
    for (int index = parked.size() - 1; index >= 0; index--) {
      ParkedFetch fetch = parked.get(index);
      if (fetch.voter == null
          && fetch.call.epoch() == replica.getEpoch()
          && findVerifiedVoter(fetch.call.replicaKey()) != null
          && fetch.inbound.request() instanceof FetchRequest request) {
        parked.remove(index);
        processFetch(fetch.inbound, request, fetch.call);
      }
    }
  }

  /** Answers every parked Fetch that has something to learn or has reached its deadline. */
  public void poll() {
    if (!parked.isEmpty()) {
      QuorumView view = replica.getView();
      parked.removeIf(fetch -> tryAnswer(view, fetch));
    }
  }

  private void answerReport(InboundRequest inbound, FetchCall call, GenerationReport report) {
    // Epoch 0 has no leader, so every probe gets a reply without records.
    var reply =
        (FetchDecision.Reply) fetchPolicy.decideResponse(replica.getView(), call, -1, false);
    Generations generations = context.generations();
    // A non-voter's generation is not stored, but must exceed that of a voter that it may replace.
    long senderGeneration =
        Math.max(report.generation(), generations.getGeneration(report.senderId()));
    context
        .outbox()
        .respond(
            inbound,
            new ControllerReport.Generations(
                    generations.getLocalGeneration(),
                    senderGeneration,
                    generations.getAllGenerations())
                .encode(reply.response()));
  }

  private void recordSender(QuorumView view, FetchCall call, FetchRequest request) {
    if (!fetchPolicy.isAddressed(call)) {
      return;
    }
    ReplicaKey sender = call.replicaKey();
    if (!FetchPolicy.isVoter(view, sender)) {
      observers
          .getContacts()
          .recordRequest(sender.nodeId(), call.epoch(), context.clock().getMonotonicMs());
    } else if (call.isHealthProbe()) {
      reportListener.accept(sender, HealthReport.read(request));
    }
  }

  private boolean tryAnswer(QuorumView view, ParkedFetch fetch) {
    FetchCall call = fetch.call;
    int senderId = call.replicaKey().nodeId();
    boolean canWait =
        !tryUseForConfirmation(fetch) && !context.clock().hasExpired(fetch.deadlineMs);
    long sentHighWatermark = sentHighWatermarks.getOrDefault(senderId, -1L);
    FetchDecision decision = fetchPolicy.decideResponse(view, call, sentHighWatermark, canWait);
    if (decision instanceof FetchDecision.Serve(long toOffset)
        && context.log().findUncountedVoterId() >= 0) {
      decision = limitToDurableRecords(view, call, toOffset, canWait);
    }
    switch (decision) {
      case FetchDecision.Park _ -> {
        return false;
      }
      case FetchDecision.Reply reply -> context.outbox().respond(fetch.inbound, reply.response());
      case FetchDecision.Serve(long toOffset) ->
          reader.serveRecords(view, fetch.inbound, call, toOffset);
    }
    if (fetch.voter != null) {
      long nowMs = context.clock().getNowMs();
      fetch.voter.setNextFetchDueMs(nowMs + context.config().timeouts().slowLeaderMs());
      if (decision instanceof FetchDecision.Reply
          && call.highWatermark() >= 0
          && call.highWatermark() == view.highWatermark()) {
        fetch.voter.setNextIdleResponseMs(nowMs + IDLE_RESPONSE_INTERVAL_MS);
      }
    }
    if (call.version() < FetchCall.HIGH_WATERMARK_VERSION) {
      if (sentHighWatermarks.size() >= MAX_TRACKED_SENDER_COUNT) {
        sentHighWatermarks.clear();
      }
      sentHighWatermarks.put(senderId, view.role() == RoleName.LEADER ? view.highWatermark() : -1);
    }
    return true;
  }

  /**
   * Applies while this node's addition of a voter is uncommitted. After a power loss it would
   * otherwise vote for a follower's longer log, and that leader would count the added voter.
   */
  private FetchDecision limitToDurableRecords(
      QuorumView view, FetchCall call, long toOffset, boolean canWait) {
    long durableOffset = context.log().getDurableOffset();
    if (call.fetchOffset() < durableOffset) {
      return new FetchDecision.Serve(Math.min(toOffset, durableOffset));
    }
    return canWait
        ? new FetchDecision.Park(true)
        : new FetchDecision.Reply(fetchPolicy.buildResponse(view, call, Records.EMPTY), true);
  }

  /** Returns whether {@code fetch} must be answered now, to confirm the leadership. */
  private boolean tryUseForConfirmation(ParkedFetch fetch) {
    if (!(replica.getRole() instanceof Leader leader)) {
      return false;
    }
    VoterProgress voter = findVerifiedVoter(fetch.call.replicaKey());
    long round = leader.getConfirmationRound();
    if (voter == null || voter.getFetchSequence().getConfirmedRound() == round) {
      return false;
    }
    voter.getFetchSequence().recordResponse(fetch.inbound.connection(), round);
    return true;
  }

  /**
   * Returns how long a voter's Fetch may wait. An empty response before {@code maxWaitMs} makes the
   * voter use {@code suspicionMs} instead of {@code fetchMs}, so each voter gets one as soon as
   * possible. A busy leader repeats it, because the voter may not have read it.
   */
  private int getVoterWaitMs(
      VoterProgress voter, FetchCall call, QuorumView view, FetchDecision decision) {
    if (call.highWatermark() < 0) {
      voter.setNextIdleResponseMs(0);
    } else if (context.clock().getNowMs() >= voter.getNextIdleResponseMs()
        && decision instanceof FetchDecision.Park
        && call.highWatermark() == view.highWatermark()) {
      return 0;
    }
    return context.config().timeouts().idleResponseMs();
  }

  /** Returns whether the leader accepted the request, even if it redirects the sender. */
  private static boolean isAccepted(FetchDecision decision) {
    if (decision instanceof FetchDecision.Reply(FetchResponse response, boolean _)) {
      FetchResponse.Partition partition =
          MetadataPartition.findOnly(response.responses(), FetchResponse.Topic::partitions);
      return partition != null && partition.errorCode() == ErrorCode.NONE.code();
    }
    return decision.isValid();
  }

  private @Nullable VoterProgress findVerifiedVoter(ReplicaKey sender) {
    VoterProgress voter =
        replica.getRole() instanceof Leader leader ? leader.findVoter(sender) : null;
    return voter != null && keyCheck.verifySender(voter, sender) ? voter : null;
  }

  private @Nullable VoterProgress recordVoterContact(ReplicaKey key) {
    VoterProgress voter = findVerifiedVoter(key);
    if (voter != null) {
      long nowMs = context.clock().getNowMs();
      voter.recordContact(
          key,
          nowMs,
          context.clock().getMonotonicMs(),
          nowMs + context.config().timeouts().fetchMs() / 2);
    }
    return voter;
  }
}
