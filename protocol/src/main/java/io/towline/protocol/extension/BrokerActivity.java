package io.towline.protocol.extension;

import io.towline.protocol.extension.balance.RecordText;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The value of {@link StatusKeys#BROKER_ACTIVITY}. Rates are bytes per second. Each list has at
 * most {@link #MAX_ENTRY_COUNT} entries, the largest first.
 *
 * @param pageAddress as in {@link StatusKeys#PAGE_ADDRESS}
 * @param isLagCurrent false while {@code groups} is being measured again
 */
public record BrokerActivity(
    String pageAddress,
    long sizeBytes,
    long producedByteRate,
    long consumedByteRate,
    List<Traffic> topics,
    List<Traffic> partitions,
    List<Traffic> clients,
    List<ReplicaCopy> copies,
    boolean isLagCurrent,
    List<GroupLag> groups) {
  public static final int MAX_ENTRY_COUNT = 10;

  /** Keeps a value with the longest names below the 32,767 bytes of a string. */
  private static final int MAX_NAME_LENGTH = 100;

  /** The traffic of a topic, a partition or a client id. */
  public record Traffic(String name, long producedByteRate, long consumedByteRate) {
    public static List<Traffic> selectBusiest(Stream<Traffic> entries) {
      return selectLargest(
          entries.filter(entry -> entry.getTotalRate() > 0), Traffic::getTotalRate);
    }

    /** Returns the sums under this name. */
    public Traffic add(Traffic other) {
      return new Traffic(
          name,
          producedByteRate + other.producedByteRate,
          consumedByteRate + other.consumedByteRate);
    }

    private long getTotalRate() {
      return producedByteRate + consumedByteRate;
    }
  }

  /**
   * The records after a group's committed offsets.
   *
   * @param partition the partition with the most of them
   */
  public record GroupLag(String groupId, long recordCount, String partition) {
    public static List<GroupLag> selectMostLagging(Stream<GroupLag> lags) {
      return selectLargest(lags.filter(lag -> lag.recordCount() > 0), GroupLag::recordCount);
    }
  }

  /**
   * A replica that a reassignment is adding to a broker.
   *
   * @param stalledMs the time since {@code remainingRecordCount} reached its minimum
   */
  public record ReplicaCopy(
      String partition,
      int brokerId,
      long copiedBytes,
      long copiedRecordCount,
      long remainingRecordCount,
      long stalledMs) {
    private static final long STALL_THRESHOLD_MS = 60_000;

    /** Returns the stalled copies, and then those with the most remaining records. */
    public static List<ReplicaCopy> selectSlowest(Stream<ReplicaCopy> copies) {
      return selectLargest(
          copies, copy -> copy.isStalled() ? Long.MAX_VALUE : copy.remainingRecordCount());
    }

    public ReplicaCopy withPartition(String name) {
      return new ReplicaCopy(
          name, brokerId, copiedBytes, copiedRecordCount, remainingRecordCount, stalledMs);
    }

    public boolean isStalled() {
      return stalledMs >= STALL_THRESHOLD_MS;
    }
  }

  /** Truncates a client id or a group id, whose length the client chooses. */
  public static String truncateName(String name) {
    if (name.length() <= MAX_NAME_LENGTH) {
      return name;
    }
    int length = MAX_NAME_LENGTH - 3;
    return name.substring(0, Character.isLowSurrogate(name.charAt(length)) ? length - 1 : length)
        + "...";
  }

  /** Throws {@link IllegalArgumentException} if {@code text} is malformed. */
  public static BrokerActivity decode(String text) {
    return RecordText.decode(text, BrokerActivity.class);
  }

  public String encode() {
    return RecordText.encode(this);
  }

  /** Returns this value without the lists, which name topics, clients and groups. */
  public BrokerActivity withoutNames() {
    return new BrokerActivity(
        pageAddress,
        sizeBytes,
        producedByteRate,
        consumedByteRate,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        isLagCurrent,
        List.of());
  }

  private static <T> List<T> selectLargest(Stream<T> entries, ToLongFunction<T> size) {
    return entries
        .sorted(Comparator.comparingLong(size).reversed())
        .limit(MAX_ENTRY_COUNT)
        .toList();
  }
}
