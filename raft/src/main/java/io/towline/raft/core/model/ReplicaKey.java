package io.towline.raft.core.model;

import io.towline.protocol.Uuid;

/** A node id and the id of its metadata directory, which is zero where it is not known. */
public record ReplicaKey(int nodeId, Uuid directoryId) {
  /** Returns whether this key identifies {@code replica}. A zero directory id matches any. */
  public boolean matches(ReplicaKey replica) {
    return nodeId == replica.nodeId
        && (directoryId.equals(Uuid.ZERO) || directoryId.equals(replica.directoryId));
  }

  /** Returns whether both ids are set, as they must be in a dynamic voter set. */
  public boolean isComplete() {
    return nodeId >= 0 && !directoryId.equals(Uuid.ZERO);
  }
}
