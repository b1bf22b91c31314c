package io.towline.raft.core.recovery;

import io.towline.raft.core.state.Replica;

/** The command that ends a wait for voters that will not answer. */
final class RecoveryCommandMessage {
  private RecoveryCommandMessage() {}

  static String getNextStep(Replica replica) {
    return replica.isLogIntact()
        ? "and this disk was not restored from a copy, stop this node and run towline quorum trust"
        : "run towline quorum recover on the voter with the latest log";
  }
}
