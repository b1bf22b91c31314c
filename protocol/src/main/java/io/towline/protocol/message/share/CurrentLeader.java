package io.towline.protocol.message.share;

/** Where to retry after a leadership error. */
public record CurrentLeader(int leaderId, int leaderEpoch) {
  /** What stock sends without such an error. */
  public static final CurrentLeader UNSET = new CurrentLeader(0, 0);

  public static final CurrentLeader UNKNOWN = new CurrentLeader(-1, -1);
}
