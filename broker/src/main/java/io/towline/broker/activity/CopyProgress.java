package io.towline.broker.activity;

/** When the lag of a replica that is being copied last reached a new minimum. */
record CopyProgress(long minLag, long timeMs) {
  static CopyProgress start(long nowMs) {
    return new CopyProgress(Long.MAX_VALUE, nowMs);
  }

  /** Ignores a {@code lag} of 0, which a follower also has before its first response. */
  CopyProgress recordLag(long lag, long nowMs) {
    return lag > 0 && lag < minLag ? new CopyProgress(lag, nowMs) : this;
  }
}
