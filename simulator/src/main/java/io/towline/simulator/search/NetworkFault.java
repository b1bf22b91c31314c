package io.towline.simulator.search;

import java.util.ArrayList;
import java.util.List;

/**
 * The condition of the whole network.
 *
 * @param peerId the receiver on a delayed link; otherwise 0
 */
record NetworkFault(Kind kind, int nodeId, int peerId) {
  enum Kind {
    NONE,
    /** Every request from or to the node fails at once. */
    DISCONNECTED_NODE,
    /** Every message from or to the node waits until the fault ends. */
    DELAYED_NODE,
    /** The node's messages to one peer wait until the fault ends. */
    DELAYED_LINK
  }

  static final NetworkFault NONE = new NetworkFault(Kind.NONE, 0, 0);
  static final List<NetworkFault> ALL = listAll();

  boolean affects(int senderId, int receiverId) {
    return kind == Kind.DELAYED_LINK
        ? senderId == nodeId && receiverId == peerId
        : senderId == nodeId || receiverId == nodeId;
  }

  private static List<NetworkFault> listAll() {
    var faults = new ArrayList<>(List.of(NONE));
    for (int nodeId : VoterProcess.VOTER_IDS) {
      faults.add(new NetworkFault(Kind.DISCONNECTED_NODE, nodeId, 0));
      faults.add(new NetworkFault(Kind.DELAYED_NODE, nodeId, 0));
      VoterProcess.VOTER_IDS.stream()
          .filter(peerId -> peerId != nodeId)
          .forEach(peerId -> faults.add(new NetworkFault(Kind.DELAYED_LINK, nodeId, peerId)));
    }
    return List.copyOf(faults);
  }
}
