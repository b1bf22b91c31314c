package io.towline.raft.core.recovery;

import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.ProbeResponse;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The nodes that one recovery asks. An old dynamic log has old voters and addresses, so the scope
 * also has the voter set of the latest reported log, and every known address of a controller.
 */
final class QueryScope {
  /** Limits each collection that messages from other nodes fill. */
  private static final int MAX_NODE_COUNT = 64;

  private record Report(LogPosition logEnd, VoterSet voterSet) {}

  private final ReplicaContext context;

  /** By node id, its last description of a dynamic log. */
  private final Map<Integer, Report> reports = new TreeMap<>();

  /** By node id, the log end in its last request for a vote or pre-vote. */
  private final Map<Integer, LogPosition> candidateEnds = new TreeMap<>();

  /** The bootstrap servers, then the senders of probes. */
  private final Set<RaftEndpoint> otherEndpoints;

  QueryScope(ReplicaContext context) {
    this.context = context;
    otherEndpoints = new LinkedHashSet<>(context.config().bootstrapServers());
  }

  boolean isDynamic() {
    return context.log().getVoterHistory().kraftVersion() > 0;
  }

  /**
   * Returns the local voter set, followed by that of the latest reported log if its keys differ.
   */
  List<VoterSet> listVoterSets() {
    VoterSet local = context.getVoterSet();
    VoterSet latest = getLatestVoterSet();
    return latest.listKeys().equals(local.listKeys()) ? List.of(local) : List.of(local, latest);
  }

  /**
   * Returns the voters of the latest log, which can differ from the local ones in addresses only.
   */
  private VoterSet getLatestVoterSet() {
    return reports.values().stream()
        .max(Comparator.comparing(Report::logEnd))
        .filter(latest -> latest.logEnd.compareTo(context.log().getEnd()) > 0)
        .map(Report::voterSet)
        .orElse(context.getVoterSet());
  }

  /** Returns the members of all {@link #listVoterSets}, with the latest entry for each id. */
  VoterSet getAllVoters() {
    VoterSet all = context.getVoterSet();
    for (Voter voter : getLatestVoterSet().voters()) {
      all = all.with(voter);
    }
    return all;
  }

  /** Returns whether this node is a voter, or has been added after the end of its log. */
  boolean isLocalNodeVoter() {
    int localId = context.config().localId();
    return context.isVoter()
        || (context.getVoterSet().find(localId) == null && getAllVoters().find(localId) != null);
  }

  /** Returns, by request id, the known addresses that are neither this node's nor a voter's. */
  Map<Integer, RaftEndpoint> getOtherEndpoints() {
    var known = new HashSet<>(context.config().localEndpoints());
    getAllVoters().voters().stream().map(context::findPeerEndpoint).forEach(known::add);
    var endpoints = new TreeMap<Integer, RaftEndpoint>();
    int requestId = OutboundRequest.FIRST_BOOTSTRAP_ID;
    for (RaftEndpoint endpoint : otherEndpoints) {
      if (!known.contains(endpoint)) {
        endpoints.put(requestId, endpoint);
      }
      requestId--;
    }
    return endpoints;
  }

  /**
   * Returns the nodes outside a dynamic quorum's known voters that campaign with a log after {@code
   * logEnd}, unless they have reported that log's voters as known ones. A leader that has removed
   * itself campaigns until it learns of the commit.
   */
  List<Integer> listUnknownCandidateIds(LogPosition logEnd) {
    return candidateEnds.entrySet().stream()
        .filter(entry ->
            entry.getValue().compareTo(logEnd) > 0 && getAllVoters().find(entry.getKey()) == null)
        .filter(entry -> !hasReportedKnownVoters(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean hasReportedKnownVoters(int nodeId, LogPosition logEnd) {
    Report report = reports.get(nodeId);
    return report != null
        && report.logEnd.compareTo(logEnd) >= 0
        && report.voterSet.listKeys().equals(listVoterSets().getLast().listKeys());
  }

  void recordCandidate(int nodeId, LogPosition logEnd) {
    if (isDynamic()
        && (candidateEnds.size() < MAX_NODE_COUNT || candidateEnds.containsKey(nodeId))) {
      candidateEnds.put(nodeId, logEnd);
    }
  }

  void recordEndpoint(RaftEndpoint endpoint) {
    if (otherEndpoints.size() < MAX_NODE_COUNT) {
      otherEndpoints.add(endpoint);
    }
  }

  void recordAnswer(ProbeResponse answer) {
    LogPosition logEnd = answer.logEnd();
    // A current node omits logEnd only while it writes its epoch.
    if (logEnd != null || answer.isRecovering()) {
      reports.remove(answer.senderId());
    }
    if (logEnd != null && answer.listsVoters() && reports.size() < MAX_NODE_COUNT) {
      reports.put(answer.senderId(), new Report(logEnd, answer.dynamicVoters()));
    }
  }
}
