package io.towline.raft.core.voters;

import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.ReplicaContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which a voter that is restored to before an addition still learns of it. See
 * journal/decisions/quorum/voter-recovery-states.md.
 */
final class AdditionRules {
  private AdditionRules() {}

  /** Returns what the operator must change before this leader adds a voter, or null. */
  static @Nullable String findConfigError(ReplicaContext context) {
    return context.getVoterSet().size() == 1 && context.config().bootstrapServers().size() <= 1
        ? "controller.quorum.bootstrap.servers of node %d, the only voter, has fewer than two addresses, so a restored copy of that node would lead alone. List every controller there and restart it."
            .formatted(context.config().localId())
        : null;
  }

  /**
   * Returns the voters that must catch up first. An addition to an even number lets one more voter
   * lose data, and those could then confirm the previous, smaller set together with a lagging one.
   */
  static List<Integer> listLaggingVoterIds(Leader leader, VoterHistory history) {
    VoterHistory change = history;
    VoterHistory previous = change.previous();
    while (previous != null
        && previous.kraftVersion() > 0
        && previous.voterSet().listIds().equals(history.voterSet().listIds())) {
      change = previous;
      previous = change.previous();
    }
    int voterCount = history.voterSet().size();
    long changeOffset = change.offset();
    boolean wasRemoval =
        previous != null && previous.kraftVersion() > 0 && previous.voterSet().size() > voterCount;
    if (voterCount % 2 == 1 || wasRemoval || changeOffset == VoterHistory.BOOTSTRAP_OFFSET) {
      return List.of();
    }
    return leader.getOtherVoters().stream()
        .filter(voter -> voter.getMatchOffset() <= changeOffset)
        .map(voter -> voter.getKey().nodeId())
        .toList();
  }
}
