package io.towline.raft;

import io.towline.config.Setting;
import io.towline.network.VoterAddresses;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/** The keys of the metadata quorum and its log. */
public final class QuorumSettings {
  public static final Setting<Map<Integer, InetSocketAddress>> VOTERS = VoterAddresses.SETTING;

  public static final Setting<List<InetSocketAddress>> BOOTSTRAP_SERVERS =
      Setting.defineList(
              "controller.quorum.bootstrap.servers",
              "",
              "The HOST:PORT addresses at which to look for the leader. Default: the static voters.")
          .map(addresses -> addresses.stream().map(VoterAddresses::parseAddress).toList());

  public static final Setting<Integer> ELECTION_TIMEOUT_MS =
      Setting.defineDuration(
          "controller.quorum.election.timeout.ms",
          1000,
          "The minimum duration of an undecided election. Each one lasts up to twice as long.");

  public static final Setting<Integer> ELECTION_BACKOFF_MAX_MS =
      Setting.defineClampedInt(
          "controller.quorum.election.backoff.max.ms",
          1000,
          0,
          "The longest delay before a voter campaigns after the leader resigns.");

  /** Stock before 4.4 parses a negative value, but no node of any role can run with one. */
  public static final Setting<Integer> FETCH_TIMEOUT_MS =
      Setting.defineDuration(
          "controller.quorum.fetch.timeout.ms",
          2000,
          /* minimumMs= */ 0,
          "The longest time that a follower waits for its leader. A leader that no majority fetches from for 1.5 times as long resigns.");

  public static final Setting<Integer> REQUEST_TIMEOUT_MS =
      Setting.defineDuration(
          "controller.quorum.request.timeout.ms", 2000, "The timeout of a quorum request.");

  public static final Setting<Integer> RETRY_BACKOFF_MS =
      Setting.defineClampedInt(
          "controller.quorum.retry.backoff.ms", 20, 0, "The delay after a failed quorum request.");

  public static final Setting<Integer> FETCH_MAX_BYTES =
      Setting.defineInt(
          "controller.quorum.fetch.max.bytes",
          1 << 20,
          1,
          "The log bytes to request in one Fetch.");

  public static final Setting<Integer> FETCH_SNAPSHOT_MAX_BYTES =
      Setting.defineInt(
          "controller.quorum.fetch.snapshot.max.bytes",
          1 << 20,
          1,
          "The snapshot bytes to request in one FetchSnapshot.");

  public static final Setting<Boolean> AUTO_JOIN =
      Setting.defineBoolean(
          "controller.quorum.auto.join.enable",
          false,
          "Whether a controller outside a dynamic quorum's voter set asks to be added.");

  public static final Setting<Integer> SEGMENT_BYTES =
      Setting.defineInt(
          "metadata.log.segment.bytes",
          1 << 30,
          1 << 10,
          "The maximum size of a metadata log segment.");

  public static final Setting<Long> SEGMENT_MS =
      Setting.defineLongDuration(
          "metadata.log.segment.ms",
          604_800_000L,
          "The maximum age of the active metadata log segment.");

  public static final Setting<Long> RETENTION_BYTES =
      Setting.defineLong(
          "metadata.max.retention.bytes",
          100L << 20,
          Long.MIN_VALUE,
          "The size of log and snapshots above which the oldest snapshot and the log before the next one are deleted; -1 for no limit.");

  public static final Setting<Long> RETENTION_MS =
      Setting.defineLong(
          "metadata.max.retention.ms",
          604_800_000L,
          Long.MIN_VALUE,
          "The age at which a superseded snapshot and the log before the next one are deleted; -1 for no limit.");

  /**
   * Makes every reply equal to stock's.
   *
   * <p>Gain: byte-for-byte comparison with captured traffic. Off by default because observers then
   * receive uncommitted records, need a second round trip for the high watermark, and replay any
   * log that still exists. Enable it to rule out a compatibility problem. See
   * journal/decisions/delivery/observer-fan-out.md.
   */
  public static final Setting<Boolean> STRICT_STOCK_REPLIES =
      Setting.defineBoolean(
          "towline.quorum.strict.stock.replies",
          false,
          "Whether to answer Fetch and FetchSnapshot exactly as stock does.");

  public static final Setting<Integer> SUSPICION_TIMEOUT_MS =
      Setting.defineInt(
          "towline.quorum.suspicion.timeout.ms",
          500,
          200,
          "The silence after which a follower suspects a leader that answers idle fetches every 100 ms, as Towline does.");

  public static final Setting<Integer> DISK_STALL_TIMEOUT_MS =
      Setting.defineInt(
          "towline.quorum.disk.stall.timeout.ms",
          2000,
          1,
          "The duration of one disk write after which a leader hands over.");

  public static final Setting<Integer> SLOW_LEADER_THRESHOLD_MS =
      Setting.defineInt(
          "towline.quorum.slow.leader.threshold.ms",
          50,
          10,
          "A leader hands over if for 2 s its round trips to a majority take this much longer than another voter's, and twice as long. Raise it to let a distant voter lead.");

  public static final Setting<Long> TAIL_BYTES =
      Setting.defineLong(
          "towline.quorum.tail.bytes",
          32L << 20,
          0,
          "The size of the latest log that a controller keeps in memory for other replicas. It is multiplied by the number of whole 16 MiB in the latest snapshot, if that exceeds 1. Batches also expire after 5 to 10 minutes.");

  public static final Setting<Integer> FAN_OUT_THREADS =
      Setting.defineInt(
          "towline.quorum.fan.out.threads",
          null,
          1,
          "The number of threads that answer live observers; as many serve those that catch up. Default: half of the processors, from 1 to 8.");

  public static final Setting<Long> OBSERVER_IN_FLIGHT_BYTES =
      Setting.defineLong(
          "towline.quorum.observer.in.flight.bytes",
          4L << 20,
          64 << 10,
          "The log bytes that a leader has on the network at once to observers with a round trip of 12 ms or more. Nearer observers get a proportional part, at least a quarter, or the bytes that the link carries in 8 ms, or up to 24 ms for replies above 100 KiB, if those are more. A quarter of a round of replies may always be in flight, up to 64 ms of the link. Raise it if bandwidth times round trip exceeds it; any excess delays commits during a burst.");

  public static final Setting<Integer> OBSERVER_REPLY_RATE =
      Setting.defineInt(
          "towline.quorum.observer.replies.per.second",
          20_000,
          1000,
          "The sustained rate at which each fan-out thread answers observers; a reply above 2 KiB counts twice. Above it, commits share replies, which saves processor time and delays propagation by a few milliseconds.");

  /**
   * Turning it off takes 0.5 ms off a commit if {@code towline.witness.dir} is on another device,
   * but a reboot then needs a larger quorum. See journal/decisions/quorum/witness-location.md.
   */
  public static final Setting<Boolean> WITNESS_SYNC_ALWAYS =
      Setting.defineBoolean(
          "towline.quorum.witness.sync.always",
          true,
          "Whether a voter uses towline.witness.dir, and syncs its witness there before every acknowledgement. If false, it keeps the witness in memory: that saves one sync in each commit, and after a reboot it votes only once all voters run, or enough that have not rebooted.");

  private QuorumSettings() {}
}
