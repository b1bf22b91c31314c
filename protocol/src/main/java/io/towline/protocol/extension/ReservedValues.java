package io.towline.protocol.extension;

import io.towline.protocol.Uuid;

/** The signals that consist of one value, which stock never sends in that field. */
public final class ReservedValues {
  /**
   * Replaces the sender's directory id in a pre-vote, where no receiver reads it, to report that an
   * operator has chosen the sender's log. It is in the reserved range, so no directory has it.
   */
  public static final Uuid FORCED_LOG_DIRECTORY_ID = new Uuid(0, 99);

  /** The sender of a Vote that only checks the receiver's key. No voter has this id. */
  public static final int KEY_CHECK_SENDER_ID = Integer.MAX_VALUE;

  /** The leader id of an EndQuorumEpoch that asks the leader itself to hand over. */
  public static final int TRANSFER_LEADER_ID = -2;

  /**
   * The partition epoch of an AlterPartition that only asks whether its leader epoch is current.
   */
  public static final int PROBE_PARTITION_EPOCH = -1;

  /**
   * The partition epoch of a follower's AlterPartition, which asks the controller to handle this
   * partition first if its leader has failed.
   */
  public static final int FAILOVER_PARTITION_EPOCH = -2;

  /**
   * The {@code logStartOffset} of a Fetch for a replica's producer state at {@code fetchOffset}.
   * The state arrives as the records of an OFFSET_OUT_OF_RANGE response.
   */
  public static final long PRODUCER_STATE_START_OFFSET = -3;

  /**
   * The {@code logStartOffset} with which a replica tells a log comparison that it lacks segments.
   */
  public static final long MISSING_SEGMENTS_START_OFFSET = -2;

  private ReservedValues() {}
}
