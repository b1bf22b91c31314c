package io.towline.controller.partition;

import io.towline.config.Setting;

/** The keys of automatic leader elections. */
public final class PartitionSettings {
  public static final Setting<Boolean> AUTO_LEADER_REBALANCE =
      Setting.defineBoolean(
          "auto.leader.rebalance.enable",
          true,
          "Whether leadership returns to each partition's first replica periodically.");
  public static final Setting<Integer> IMBALANCE_CHECK_INTERVAL_SECONDS =
      Setting.defineLong(
              "leader.imbalance.check.interval.seconds",
              300L,
              1,
              "The period of auto.leader.rebalance.enable.")
          .map(seconds -> Math.clamp(seconds, 1, Integer.MAX_VALUE));
  public static final Setting<Integer> UNCLEAN_ELECTION_INTERVAL_MS =
      Setting.defineLong(
              "unclean.leader.election.interval.ms",
              300_000L,
              1,
              "How often leaderless partitions are checked for a leader that their topic's settings allow.")
          .map(intervalMs -> Math.clamp(intervalMs, 1, Integer.MAX_VALUE));

  /**
   * Elects the last leader of a partition when no replica is known to hold every acknowledged
   * record, as stock controllers always do.
   *
   * <p>Gain: the partition returns as soon as that broker does, without a log comparison and the
   * second replica that it needs. Off by default because that replica may have lost acknowledged
   * records. Enable it if the controllers cannot connect to the brokers and availability matters
   * more. See journal/decisions/controller/log-comparison.md.
   */
  public static final Setting<Boolean> ELECT_LAST_KNOWN_LEADER =
      Setting.defineBoolean(
          "towline.controller.elect.last.known.leader",
          false,
          "Whether a partition without any in-sync or eligible replica elects its last leader, which may lack acknowledged records.");

  private PartitionSettings() {}
}
