package io.towline.protocol.extension;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The client ids that change how a node handles a request, apart from an {@link EpochFence}. */
public final class ClientIds {
  /** An authenticated ApiVersions request with this id is answered only after a disk write. */
  public static final String DISK_PROBE = "towline-disk-probe";

  /** The operator's commands. A follower's refusal of their DescribeQuorum lists the voters. */
  public static final String TOOL = "towline-cli";

  private static final String QUORUM_REPLICA_PREFIX = "raft-client-";
  private static final String QUERY_PREFIX = "towline-query-";

  /** The client id of a Towline broker, or of a stock one. */
  private static final Pattern BROKER =
      Pattern.compile("(?:broker|AddPartitionsManager-client)-(\\d{1,9})(?:-fetcher)?");

  private ClientIds() {}

  /** Returns the client id of a consensus core, which is the same as stock's. */
  public static String formatQuorumReplica(int nodeId) {
    return QUORUM_REPLICA_PREFIX + nodeId;
  }

  public static boolean isQuorumReplica(@Nullable String clientId) {
    return clientId != null && clientId.startsWith(QUORUM_REPLICA_PREFIX);
  }

  /** Returns the client id of a broker's queries, whose DescribeQuorum needs no observers. */
  public static String formatQuery(int brokerId) {
    return QUERY_PREFIX + brokerId;
  }

  public static boolean isQuery(@Nullable String clientId) {
    return clientId != null && clientId.startsWith(QUERY_PREFIX);
  }

  /** Returns the client id of a broker's connections to other brokers. */
  public static String formatBroker(int brokerId) {
    return "broker-%d-fetcher".formatted(brokerId);
  }

  /** Returns -1 if {@code clientId} is not a broker's. */
  public static int parseBrokerId(@Nullable String clientId) {
    Matcher matcher = BROKER.matcher(clientId == null ? "" : clientId);
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
  }
}
