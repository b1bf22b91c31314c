package io.towline.simulator.search;

import io.towline.simulator.search.NetworkFault.Kind;

/**
 * The states from which a search starts. Each but the first replaces up to three events of a
 * sequence.
 */
enum InitialState {
  /** Every voter has the first record. */
  CONVERGED,
  /** A record has committed without a follower, which is disconnected. */
  LAGGING_FOLLOWER,
  /** The disconnected leader has appended a record, and does not know its successor. */
  DEPOSED_LEADER,
  /** One follower has acknowledged a record that neither the other nor the leader's disk has. */
  UNCOMMITTED_ACKNOWLEDGEMENT;

  QuorumState deriveFrom(QuorumState converged) {
    var state = new QuorumState(converged);
    int leaderId = state.getVoter(1).getView().leaderId();
    int followerId = leaderId % VoterProcess.VOTER_IDS.size() + 1;
    switch (this) {
      case CONVERGED -> {
        return state;
      }
      case LAGGING_FOLLOWER ->
          state.setNetworkFault(new NetworkFault(Kind.DISCONNECTED_NODE, followerId, 0));
      case DEPOSED_LEADER ->
          state.setNetworkFault(new NetworkFault(Kind.DISCONNECTED_NODE, leaderId, 0));
      case UNCOMMITTED_ACKNOWLEDGEMENT -> {
        state.setNetworkFault(new NetworkFault(Kind.DELAYED_LINK, leaderId, followerId));
        state.toggleDiskStall(leaderId);
      }
    }
    state.applyTransition(state.getVoter(leaderId).appendRecord());
    return state;
  }
}
