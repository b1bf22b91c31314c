package io.towline.protocol.extension;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Limits a broker's request to one leader epoch, through the client id of its connection. A copy
 * that the network delays can then not execute after the broker has resent it in a later epoch.
 * Stock controllers only log the id. See journal/decisions/controller/forwarding-at-most-once.md.
 */
public final class EpochFence {
  /** The epoch of a request that may execute in any. */
  public static final int ANY_EPOCH = -1;

  private static final String PREFIX = "towline-broker-";
  private static final Pattern CLIENT_ID = Pattern.compile(PREFIX + "\\d+-epoch-(\\d{1,10})(/.*)?");

  private static final String ORDERED_SUFFIX = "/ordered";

  private EpochFence() {}

  /**
   * Returns the id of a connection whose Envelopes have {@link EnvelopeSignals#writeBrokerOffset}.
   */
  public static String formatOrderedClientId(int brokerId, int epoch) {
    return formatClientId(brokerId, epoch) + ORDERED_SUFFIX;
  }

  /** Returns whether {@code clientId} is from {@link #formatOrderedClientId}. */
  public static boolean isOrdered(@Nullable String clientId) {
    return clientId != null && clientId.startsWith(PREFIX) && clientId.endsWith(ORDERED_SUFFIX);
  }

  public static String formatClientId(int brokerId, int epoch) {
    return PREFIX + brokerId + "-epoch-" + epoch;
  }

  /**
   * Returns the only epoch in which a request of {@code clientId} may execute, or {@link
   * #ANY_EPOCH}.
   */
  public static int parseEpoch(@Nullable String clientId) {
    if (clientId == null || !clientId.startsWith(PREFIX)) {
      return ANY_EPOCH;
    }
    Matcher matcher = CLIENT_ID.matcher(clientId);
    return matcher.matches()
        ? Math.clamp(Long.parseLong(matcher.group(1)), 0, Integer.MAX_VALUE)
        : ANY_EPOCH;
  }
}
