package io.towline.broker.partition;

/** Observes one replica. It is called under the replica's lock and must take only leaf locks. */
public interface ReplicaWatcher {
  /** What happened to a replica. */
  enum Change {
    /** The leader's log grew. */
    APPENDED,
    /** The leader's high watermark advanced. */
    COMMITTED,
    /**
     * The same, while acknowledgements or the followers' consumers wait for the followers to learn
     * of it.
     */
    COMMITTED_URGENTLY,
    /**
     * The role, the leader epoch, the ISR or the start offset changed, or the replica was closed.
     */
    STATE
  }

  void handleChange(Change change);
}
