package io.towline.protocol.extension;

import io.towline.protocol.ApiKey;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The client id of a connection that carries heartbeats or ISR proposals to or from a relay. It
 * extends the id of an {@link EpochFence}, so its requests execute only in {@code epoch}.
 */
public record RelayClientId(int epoch, Hop hop, Lane lane) {
  /** The APIs that a broker serves for its children, and omits from its ApiVersions response. */
  public static final Set<ApiKey> APIS = Set.of(ApiKey.BROKER_HEARTBEAT, ApiKey.ALTER_PARTITION);

  private static final Pattern SUFFIX =
      Pattern.compile("/(CHILD|RELAY)-(HEARTBEATS|EXPANSIONS|URGENT)");

  /** The sender of a connection. */
  public enum Hop {
    /** A broker, which sends its own requests to a relay. */
    CHILD,
    /** A relay, which sends its children's requests to the active controller. */
    RELAY
  }

  /** Responses keep their order on a connection, so each kind of request has its own. */
  public enum Lane {
    HEARTBEATS,
    /** ISR expansions on which no write depends. The controller may pace them. */
    EXPANSIONS,
    /** All other ISR proposals. */
    URGENT
  }

  /** Returns the id for a connection that {@code nodeId} opens. */
  public String encode(int nodeId) {
    return EpochFence.formatClientId(nodeId, epoch) + "/" + hop + "-" + lane;
  }

  /** Returns null unless {@code clientId} is that of a connection of {@code hop}. */
  public static @Nullable RelayClientId decode(@Nullable String clientId, Hop hop) {
    int epoch = EpochFence.parseEpoch(clientId);
    if (clientId == null || epoch == EpochFence.ANY_EPOCH) {
      return null;
    }
    Matcher matcher = SUFFIX.matcher(clientId);
    return matcher.find() && matcher.group(1).equals(hop.name())
        ? new RelayClientId(epoch, hop, Lane.valueOf(matcher.group(2)))
        : null;
  }

  /** Returns whether a relay has forwarded the request that has {@code clientId}. */
  public static boolean isRelayed(@Nullable String clientId) {
    return decode(clientId, Hop.RELAY) != null;
  }
}
