package io.towline.raft.core.log;

import io.towline.protocol.Uuid;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.LeaderChangeMessage;
import io.towline.protocol.record.RecordBatch;
import java.util.List;

/**
 * The record that {@code towline quorum recover} appends: a LeaderChange that lists the recovered
 * node as the only voter. No election among several voters writes such a record.
 */
public final class ForcedRecord {
  /** The margin for epochs that only lost voters, or brokers that were not inspected, have seen. */
  public static final int MIN_EPOCH_INCREMENT = 1000;

  /** Below every epoch that derives from the clock, and above what elections reach. */
  public static final int MIN_CLOCK_EPOCH = 1_000_000;

  private ForcedRecord() {}

  /** Returns whether only a forced recovery explains that {@code epoch} follows in a log. */
  public static boolean isForcedEpoch(int epoch, int previousEpoch) {
    return epoch >= MIN_CLOCK_EPOCH && epoch - previousEpoch >= MIN_EPOCH_INCREMENT;
  }

  /** Returns whether a forced recovery may lie between two epochs, given in any order. */
  public static boolean maySeparateEpochs(int firstEpoch, int secondEpoch) {
    return Math.abs((long) firstEpoch - secondEpoch) >= MIN_EPOCH_INCREMENT;
  }

  public static LeaderChangeMessage create(int nodeId) {
    var voters = List.of(new LeaderChangeMessage.Voter(nodeId, Uuid.ZERO));
    return new LeaderChangeMessage((short) 0, nodeId, voters, voters);
  }

  /**
   * Returns whether {@code controlBatch} is the result of a forced recovery of {@code nodeId}.
   *
   * @param previousEpoch the epoch of the record before {@code controlBatch}
   */
  static boolean isIn(RecordBatch controlBatch, int previousEpoch, int nodeId) {
    int epoch = controlBatch.leaderEpoch();
    // The election of a sole voter writes the same record, as the first of a nearby epoch.
    return (epoch == previousEpoch || maySeparateEpochs(epoch, previousEpoch))
        && ControlRecords.readBatch(controlBatch).contains(create(nodeId));
  }
}
