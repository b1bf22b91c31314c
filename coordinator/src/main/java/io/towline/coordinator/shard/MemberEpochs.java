package io.towline.coordinator.shard;

/** The epoch of a consumer or streams member, and the earlier ones that it may still send. */
public final class MemberEpochs {
  private int current;

  /** The latest epoch before the current one that the member has sent. */
  private int previous;

  /** The epoch of the member's latest heartbeat, or 0 if it has named none. */
  private int claimed;

  public MemberEpochs(int previous) {
    this.previous = previous;
  }

  public int getCurrent() {
    return current;
  }

  public int getPrevious() {
    return previous;
  }

  public void reset(int currentEpoch, int previousEpoch) {
    current = currentEpoch;
    previous = previousEpoch;
    claimed = 0;
  }

  /** Returns whether a member that has missed any number of responses can have {@code epoch}. */
  public boolean isAfterMissedResponse(int epoch) {
    return previous > 0 && epoch >= previous && epoch < current;
  }

  public void recordHeartbeat(int epoch) {
    claimed = epoch;
  }

  /** Takes {@code targetEpoch}, and returns whether that is a change. */
  public boolean advanceTo(int targetEpoch) {
    if (current == targetEpoch) {
      return false;
    }
    previous = claimed > 0 ? claimed : current;
    current = targetEpoch;
    claimed = 0;
    return true;
  }
}
