package io.towline.protocol.extension;

/** The config keys under which DescribeConfigs reads a node's state. No listing shows them. */
public final class StatusKeys {
  /** A node's wall clock, in milliseconds since the Unix epoch. */
  public static final String CLOCK = "towline.status.clock";

  /** The brokers that the active controller suspects, with the reasons. */
  public static final String SUSPECTED_BROKERS = "towline.status.suspected.brokers";

  /** A voter's latest handover of the quorum's leadership. */
  public static final String HANDOVER = "towline.status.handover";

  /** The HOST:PORT of a node's status page for links from other pages, or an empty string. */
  public static final String PAGE_ADDRESS = "towline.status.page.address";

  /** A {@link BrokerActivity}. */
  public static final String BROKER_ACTIVITY = "towline.status.broker.activity";

  /** A controller's {@link ClusterActivity}. */
  public static final String CLUSTER_ACTIVITY = "towline.status.cluster.activity";

  /** The problems that only the quorum's leader sees, or an empty string. */
  public static final String LEADER_FINDINGS = "towline.status.leader.findings";

  private StatusKeys() {}
}
