package io.towline.broker.partition.follower;

/** How far a follower has compared its log with that of the leader of one epoch. */
sealed interface FollowerState {
  int leaderEpoch();

  /** The leader has not yet accepted the log as a prefix of its own. */
  record Verifying(int leaderEpoch) implements FollowerState {}

  /** The leader has deleted all that it could compare, so the fetches request its start state. */
  record LoadingStartState(int leaderEpoch) implements FollowerState {}

  /** The leader has accepted the log. */
  record Replicating(int leaderEpoch) implements FollowerState {}

  /** Returns this state if it is for {@code epoch}. Every other epoch starts a new comparison. */
  default FollowerState selectEpoch(int epoch) {
    return epoch == leaderEpoch() ? this : new Verifying(epoch);
  }
}
