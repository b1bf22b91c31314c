package io.towline.broker.manager;

import io.towline.config.Setting;

/** The keys of replication, fetching and idempotence. */
public final class ReplicaSettings {
  static final String RACK_AWARE_SELECTOR =
      "org.apache.kafka.common.replica.RackAwareReplicaSelector";

  public static final Setting<Long> REPLICA_LAG_TIME_MAX_MS =
      Setting.defineLong(
          "replica.lag.time.max.ms",
          30_000L,
          1,
          "How long a follower may lag before its leader removes it from the ISR.");
  public static final Setting<Integer> STALL_TIMEOUT_MS =
      Setting.defineInt(
          "towline.replica.stall.timeout.ms",
          300,
          0,
          "The shortest time for which a record waits for one follower, while the others are much faster, before the leader removes that follower from an ISR above the minimum size. 0 disables this and the detection of slow followers and disks.");
  public static final Setting<Integer> REPLICA_FETCH_WAIT_MAX_MS =
      Setting.defineInt(
              "replica.fetch.wait.max.ms",
              500,
              Integer.MIN_VALUE,
              "The longest poll of a follower. Between Towline brokers without follower reads, a poll with nothing to report lasts up to 15 ms for each broker of the cluster, if that is longer.")
          .map(waitMs -> Math.max(waitMs, 1));
  public static final Setting<Integer> REPLICA_FETCH_MAX_BYTES =
      Setting.defineInt(
          "replica.fetch.max.bytes",
          4 << 20,
          0,
          "The bytes of one partition that a follower fetches at once.");
  public static final Setting<Integer> REPLICA_FETCH_RESPONSE_MAX_BYTES =
      Setting.defineInt(
          "replica.fetch.response.max.bytes",
          16 << 20,
          0,
          "The bytes that a follower fetches from one leader at once.");
  public static final Setting<Integer> FETCH_MAX_BYTES =
      Setting.defineInt(
          "fetch.max.bytes", 55 << 20, 1024, "The most record bytes in one Fetch response.");
  public static final Setting<Integer> FETCH_SESSION_COUNT =
      Setting.defineInt(
          "max.incremental.fetch.session.cache.slots",
          10_000,
          0,
          "The most fetch sessions of consumers. Further consumers fetch without a session.");
  public static final Setting<Integer> PRODUCER_ID_EXPIRATION_MS =
      Setting.defineInt(
          "producer.id.expiration.ms",
          86_400_000,
          1,
          "How long a partition remembers an idle idempotent producer.");
  public static final Setting<Long> LOG_DIR_FAILURE_TIMEOUT_MS =
      Setting.defineLong(
          "log.dir.failure.timeout.ms",
          30_000L,
          1,
          "The broker exits if the controller has not recorded a failed log directory within this time.");
  public static final Setting<Long> LEADER_THROTTLED_RATE =
      Setting.defineLong(
          "leader.replication.throttled.rate",
          Long.MAX_VALUE,
          0,
          "The bytes per second that throttled leaders send to followers outside the ISR.");
  public static final Setting<Long> FOLLOWER_THROTTLED_RATE =
      Setting.defineLong(
          "follower.replication.throttled.rate",
          Long.MAX_VALUE,
          0,
          "The bytes per second that throttled followers outside the ISR fetch.");

  public static final Setting<Long> MIN_BALANCE_RATE =
      Setting.defineLong(
          "towline.balance.min.bytes.per.second",
          4L << 20,
          1,
          "The rate at which a broker copies for the balancer even if that delays its producers. The rate rises from there while it does not.");

  public static final Setting<Long> LOG_DIR_MOVE_RATE =
      Setting.defineLong(
          "replica.alter.log.dirs.io.max.bytes.per.second",
          Long.MAX_VALUE,
          0,
          "The bytes per second that moves between log directories copy.");

  /**
   * Lets consumers read from a follower in their rack.
   *
   * <p>Gain: their records cross no rack boundary. Off by default, as on stock, because each commit
   * then costs another response to every follower. Enable it where traffic between racks is billed.
   * See journal/decisions/replication/follower-reads.md.
   */
  public static final Setting<String> REPLICA_SELECTOR_CLASS =
      Setting.defineString(
          "replica.selector.class",
          "",
          "Set to "
              + RACK_AWARE_SELECTOR
              + " to let consumers with client.rack read from a follower in that rack. With any other class, they read from leaders.");

  private ReplicaSettings() {}
}
