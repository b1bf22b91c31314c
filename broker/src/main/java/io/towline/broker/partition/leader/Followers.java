package io.towline.broker.partition.leader;

import io.towline.broker.partition.LocalBroker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The followers that the metadata assigns to a leader. The replica's lock guards it. */
final class Followers {
  private final LocalBroker broker;
  private FollowerProgress[] followers = {};
  private @Nullable Partition reassigningState;

  Followers(LocalBroker broker) {
    this.broker = broker;
  }

  void applyMetadata(Partition state) {
    var next = new FollowerProgress[state.replicas().length];
    int count = 0;
    for (int brokerId : state.replicas()) {
      if (brokerId != broker.getId()) {
        FollowerProgress known = find(brokerId);
        next[count++] =
            known != null
                ? known
                : new FollowerProgress(brokerId, broker.getLatencies().createProbe(brokerId));
      }
    }
    followers = Arrays.copyOf(next, count);
    reassigningState = state.isReassigning() ? state : null;
  }

  /** The array must not be modified. */
  FollowerProgress[] getAll() {
    return followers;
  }

  @Nullable FollowerProgress find(int brokerId) {
    for (FollowerProgress follower : followers) {
      if (follower.brokerId == brokerId) {
        return follower;
      }
    }
    return null;
  }

  /** Returns the broker epoch of the leader, or of a follower's latest fetch. */
  long getBrokerEpoch(int brokerId) {
    FollowerProgress follower = find(brokerId);
    return follower == null ? broker.getEpoch() : follower.brokerEpoch;
  }

  boolean isReassigning() {
    return reassigningState != null;
  }

  boolean isAwaitedByReassignment(int brokerId) {
    return reassigningState != null && reassigningState.isAwaitedByReassignment(brokerId);
  }

  boolean isLeaderBeingRemoved() {
    return reassigningState != null
        && BrokerIds.contains(reassigningState.removingReplicas(), broker.getId());
  }

  /** Whether a reassignment runs, and {@code isr} has every replica that it keeps. */
  boolean isTargetInSync(int[] isr) {
    return reassigningState != null
        && Partition.isTargetInSync(
            reassigningState.replicas(), reassigningState.removingReplicas(), isr);
  }
}
