package io.towline.raft.core.fetch;

import io.towline.raft.FetchSources;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.ReplicaContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An observer's sources under one leader, in order of preference, and which have failed. */
final class SourceChoice {
  private static final Logger LOG = LoggerFactory.getLogger(SourceChoice.class);

  private static final int PROBE_INTERVAL_MS = 1000;

  /**
   * A probe does not measure bandwidth, and each return to a slow source transfers one response
   * twice. This also exceeds the time to try all other sources.
   */
  private static final int SLOW_TRANSFER_PROBE_DELAY_MS = 5000;

  /** A relay or a follower. */
  static final class Source {
    final int nodeId;
    final RaftEndpoint endpoint;
    final boolean isVoter;

    /** The highest that it has reported. */
    long highWatermark = -1;

    /** When {@link #highWatermark} last rose. */
    long advanceMs = Long.MIN_VALUE;

    /** When the latest request was sent. */
    long requestMs = Long.MIN_VALUE;

    boolean isRequestInFlight;
    boolean hasFailed;
    boolean isSlow;
    long nextProbeMs;

    /** Stays set after a recovery, until the backlog ends. */
    boolean hasSlowTransfer;

    private Source(int nodeId, RaftEndpoint endpoint, boolean isVoter) {
      this.nodeId = nodeId;
      this.endpoint = endpoint;
      this.isVoter = isVoter;
    }

    @Override
    public String toString() {
      return (isVoter ? "follower " : "relay ") + nodeId;
    }
  }

  private final ReplicaContext context;
  private final int leaderId;
  private FetchSources configured = FetchSources.NONE;
  private VoterSet voterSet = VoterSet.EMPTY;
  private List<Source> sources = List.of();

  /** Since when some source has had {@link Source#hasSlowTransfer}. */
  private long firstSlowTransferMs;

  private long nextBacklogProbeMs;

  SourceChoice(ReplicaContext context, int leaderId) {
    this.context = context;
    this.leaderId = leaderId;
  }

  /** Adopts {@code latest} and the current voters. A source that remains keeps its state. */
  @SuppressWarnings("ReferenceEquality") // It runs in every poll, and both values rarely change.
  void updateSources(FetchSources latest) {
    if (latest == configured && context.getVoterSet() == voterSet) {
      return;
    }
    configured = latest;
    voterSet = context.getVoterSet();
    var followers = new ArrayList<Source>();
    for (Voter voter : voterSet.voters()) {
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null && voter.nodeId() != leaderId && latest.includesVoter(voter.nodeId())) {
        followers.add(getSource(voter.nodeId(), endpoint, true));
      }
    }
    Collections.rotate(followers, Math.floorMod(latest.voterRank(), Math.max(1, followers.size())));
    var next = new ArrayList<Source>();
    latest.relays().forEach(relay -> next.add(getSource(relay.nodeId(), relay.endpoint(), false)));
    next.addAll(followers);
    sources = latest.includesVoter(leaderId) ? next : List.of();
  }

  List<Source> getSources() {
    return sources;
  }

  /** Returns the first source other than {@code excluded} that has not failed, or null. */
  @Nullable Source findSource(@Nullable Source excluded) {
    for (Source source : sources) {
      if (!source.hasFailed && !source.equals(excluded)) {
        return source;
      }
    }
    return null;
  }

  /** Excludes {@code source} until a probe finds it current. */
  void recordFailure(Source source, String reason) {
    if (!source.hasFailed && sources.contains(source)) {
      LOG.info("Avoiding {} as a source of metadata: {}", source, reason);
    }
    source.hasFailed = true;
    source.nextProbeMs = context.clock().getNowMs() + PROBE_INTERVAL_MS;
  }

  /** Like {@link #recordFailure}, for a source that is silent or lags. */
  void recordDelay(Source source, String reason) {
    recordFailure(source, reason);
    source.isSlow = true;
  }

  /** Like {@link #recordDelay}, for a source whose response arrives slowly. */
  void recordSlowTransfer(Source source, String reason) {
    recordDelay(source, reason);
    long nowMs = context.clock().getNowMs();
    source.nextProbeMs = nowMs + SLOW_TRANSFER_PROBE_DELAY_MS;
    if (sources.stream().noneMatch(other -> other.hasSlowTransfer)) {
      firstSlowTransferMs = nowMs;
      nextBacklogProbeMs = source.nextProbeMs;
    }
    source.hasSlowTransfer = true;
  }

  /** Returns when the backoff for all sources with {@link Source#hasSlowTransfer} ends. */
  long getNextBacklogProbeMs() {
    return nextBacklogProbeMs;
  }

  /** Returns whether a source that precedes {@code source} is avoided for its delay. */
  boolean followsSlowSource(Source source) {
    for (Source other : sources) {
      if (other.equals(source) || other.isSlow) {
        return !other.equals(source);
      }
    }
    return false;
  }

  void recordRecovery(Source source) {
    LOG.info("Accepting {} as a source of metadata again", source);
    source.hasFailed = false;
    source.isSlow = false;
    if (source.hasSlowTransfer) {
      // Exponential backoff: after 5, 15 and 45 s of a backlog, and so on.
      long nowMs = context.clock().getNowMs();
      nextBacklogProbeMs = nowMs + 2 * (nowMs - firstSlowTransferMs);
    }
  }

  private Source getSource(int nodeId, RaftEndpoint endpoint, boolean isVoter) {
    return sources.stream()
        .filter(source -> source.nodeId == nodeId && source.endpoint.equals(endpoint))
        .findFirst()
        .orElseGet(() -> new Source(nodeId, endpoint, isVoter));
  }
}
