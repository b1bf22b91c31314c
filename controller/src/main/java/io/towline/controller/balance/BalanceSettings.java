package io.towline.controller.balance;

import io.towline.config.Setting;

/** The keys of the balancer. */
public final class BalanceSettings {
  public static final Setting<Boolean> ENABLE_AT_BOOTSTRAP =
      Setting.defineBoolean(
          "towline.balance.enable.at.bootstrap",
          true,
          "Whether a new cluster starts with automatic balancing. Afterwards only towline balance enable and disable change that.");

  public static final Setting<Integer> ABSENCE_TIMEOUT_MS =
      Setting.defineDuration(
          "towline.balance.absence.timeout.ms",
          900_000,
          "How long a broker stays away before its replicas are rebuilt within its rack.");

  public static final Setting<Integer> IMBALANCE_TIMEOUT_MS =
      Setting.defineDuration(
          "towline.balance.imbalance.timeout.ms",
          900_000,
          "How long a broker's load stays more than 10% from the mean, or a rack violation lasts, before a rebalance starts.");

  public static final Setting<Integer> MAX_DISK_PERCENT =
      Setting.defineLong(
              "towline.balance.max.disk.percent",
              80L,
              1,
              "The disk usage up to which balancing fills a broker. A quarter of the way from there to 100, replicas move off it; drains and rebuilds stop halfway.")
          .map(percent -> Math.clamp(percent, 1, 100));

  public static final Setting<Integer> MOVES_PER_BROKER =
      Setting.defineInt(
          "towline.balance.moves.per.broker",
          2,
          1,
          "How many partitions of 64 MiB or more a broker sends or receives at a time. Up to eight smaller ones count as one.");

  private BalanceSettings() {}
}
