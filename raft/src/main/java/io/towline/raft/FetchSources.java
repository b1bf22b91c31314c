package io.towline.raft;

import io.towline.protocol.Uuid;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The nodes from which an observer may fetch committed records in place of the leader.
 *
 * @param relays the brokers to prefer over the voters, in order
 * @param voterIds the voters that serve such requests, or null to try all. Under any other leader
 *     no source is used.
 * @param voterRank selects the first of the followers among them, modulo their number
 * @param incarnationId of the local registration, which shows a relay that this node reads the log
 * @param isRelay whether other brokers fetch from this one
 */
public record FetchSources(
    List<Relay> relays,
    @Nullable Set<Integer> voterIds,
    long voterRank,
    Uuid incarnationId,
    boolean isRelay) {
  public static final FetchSources NONE =
      new FetchSources(List.of(), Set.of(), 0, Uuid.ZERO, false);

  /** Returns the sources of a broker that has no image yet. */
  public static FetchSources createProvisional(long voterRank) {
    return new FetchSources(List.of(), null, voterRank, Uuid.ZERO, false);
  }

  public boolean isProvisional() {
    return voterIds == null;
  }

  public boolean includesVoter(int voterId) {
    return voterIds == null || voterIds.contains(voterId);
  }

  /** A broker and its inter-broker listener. */
  public record Relay(int nodeId, RaftEndpoint endpoint) {}
}
