package io.towline.controller.admin;

import io.towline.config.Setting;
import java.util.concurrent.TimeUnit;

/** The lifetimes of delegation tokens. */
public final class TokenSettings {
  public static final Setting<Long> MAX_LIFETIME_MS =
      Setting.defineLong(
          "delegation.token.max.lifetime.ms",
          TimeUnit.DAYS.toMillis(7),
          1,
          "The age beyond which a delegation token cannot be renewed.");
  public static final Setting<Long> EXPIRY_TIME_MS =
      Setting.defineLong(
          "delegation.token.expiry.time.ms",
          TimeUnit.DAYS.toMillis(1),
          1,
          "How long a delegation token is valid without renewal.");
  public static final Setting<Long> EXPIRY_CHECK_INTERVAL_MS =
      Setting.defineLong(
          "delegation.token.expiry.check.interval.ms",
          TimeUnit.HOURS.toMillis(1),
          1,
          "The time between removals of expired delegation tokens.");

  private TokenSettings() {}
}
