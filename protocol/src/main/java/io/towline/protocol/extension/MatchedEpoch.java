package io.towline.protocol.extension;

/**
 * The latest leader epoch in which a replica's log was a prefix of the leader's. A replica syncs it
 * before it counts toward a commit of that epoch, so it has counted toward none of a later one. See
 * journal/decisions/controller/log-comparison.md.
 *
 * @param isLeader whether the replica led {@code epoch}, and so has every record that was committed
 *     before it
 * @param lacksFirstFetch whether no follower has fetched from this leader since another broker may
 *     have led. It is stored, but not sent
 */
public record MatchedEpoch(int epoch, boolean isLeader, boolean lacksFirstFetch) {
  /** The value of a replica that may have counted toward a commit of any epoch. */
  public static final MatchedEpoch UNKNOWN = new MatchedEpoch(-1, false);

  /** Stock and release 0.4.0 send no {@code lastStableOffset} below -1. */
  private static final long MAX_ENCODED_VALUE = -2;

  /**
   * What {@code lacksFirstFetch} subtracts from the stored value. It exceeds every epoch's code.
   */
  private static final long FIRST_FETCH_FLAG = 1L << 33;

  public MatchedEpoch(int epoch, boolean isLeader) {
    this(epoch, isLeader, /* lacksFirstFetch= */ false);
  }

  public static MatchedEpoch decodeStoredValue(long value) {
    boolean hasFlag = value < -FIRST_FETCH_FLAG;
    MatchedEpoch decoded = decodeValue(hasFlag ? value + FIRST_FETCH_FLAG : value);
    return new MatchedEpoch(decoded.epoch, decoded.isLeader, hasFlag && decoded.isLeader);
  }

  public long encodeStoredValue() {
    return encodeValue() - (lacksFirstFetch ? FIRST_FETCH_FLAG : 0);
  }

  /** Returns {@link #UNKNOWN} if {@code value} is an offset or -1. */
  public static MatchedEpoch decodeValue(long value) {
    long code = MAX_ENCODED_VALUE - value;
    return value > MAX_ENCODED_VALUE || code / 2 > Integer.MAX_VALUE
        ? UNKNOWN
        : new MatchedEpoch((int) (code / 2), code % 2 == 1);
  }

  /** Returns the {@code lastStableOffset} for a log comparison. */
  public long encodeValue() {
    return isKnown() ? MAX_ENCODED_VALUE - 2L * epoch - (isLeader ? 1 : 0) : -1;
  }

  public boolean isKnown() {
    return epoch >= 0;
  }
}
