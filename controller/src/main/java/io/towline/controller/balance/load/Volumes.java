package io.towline.controller.balance.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsResponse.Directory;
import io.towline.storage.space.SpaceUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * One broker's volumes. DescribeLogDirs names no device, so directories that {@link
 * VolumeUsage#mayEqual} share one. Two equal, empty disks thus count once until they differ, which
 * only underestimates the space. Immutable. See journal/decisions/controller/balancer-volumes.md.
 */
public final class Volumes {
  private static final long UNLIMITED_BYTES = Long.MAX_VALUE / 4;

  /** With less usable space, a Towline directory is at the level LOW, whatever its ballast. */
  private static final int LOW_PERCENT = 13;

  private final List<VolumeUsage> all = new ArrayList<>();
  private final Map<String, Integer> indexesByPath = new HashMap<>();

  /** The volumes on which the broker may create a replica. It chooses one by replica count. */
  private final List<VolumeUsage> candidates;

  /**
   * Groups the directories that are online and have a known size.
   *
   * @param isTowline whether the broker avoids the directories that are low on space
   */
  public Volumes(DescribeLogDirsResponse response, boolean isTowline) {

    for (Directory directory : response.results()) {
      if (directory.errorCode() == ErrorCode.NONE.code() && directory.totalBytes() > 0) {
        indexesByPath.put(directory.logDir(), addVolume(measureDirectory(directory)));
      }
    }

    List<VolumeUsage> accepting = all.stream().filter(VolumeUsage::acceptsReplicas).toList();
    List<VolumeUsage> preferred =
        accepting.stream()
            .filter(volume -> volume.usableBytes() >= volume.totalBytes() / 100 * LOW_PERCENT)
            .toList();
    candidates = isTowline && !preferred.isEmpty() ? preferred : accepting;
  }

  /**
   * Returns the index of the volume of the directory at {@code path}, or {@link
   * BrokerLoad#UNKNOWN}.
   */
  public int findIndex(String path) {
    return indexesByPath.getOrDefault(path, BrokerLoad.UNKNOWN);
  }

  /**
   * As {@link VolumeUsage#getHeadroomBytes}. A volume with an unknown {@code index} is unlimited.
   */
  public long getHeadroomBytes(int index, int percent) {
    return index < 0 ? UNLIMITED_BYTES : all.get(index).getHeadroomBytes(percent);
  }

  /** Returns the bytes that leave a volume below {@code percent} and open to producers. */
  public long getProducibleBytes(int index, int percent) {
    return index < 0 ? UNLIMITED_BYTES : all.get(index).getCopyableBytes(percent, SpaceUse.PRODUCE);
  }

  /** Returns the size of the volumes that accept replicas, or {@link BrokerLoad#UNKNOWN}. */
  public long getTotalBytes() {
    return sumBytes(VolumeUsage::totalBytes);
  }

  /** Returns their free space, or {@link BrokerLoad#UNKNOWN}. */
  public long getUsableBytes() {
    return sumBytes(VolumeUsage::usableBytes);
  }

  /** Returns over how many volumes the broker spreads new replicas, which is at least 1. */
  public int countCandidates() {
    return Math.max(1, candidates.size());
  }

  /**
   * Returns the bytes that fit below {@code percent} and beside the reserve, whichever volume the
   * broker chooses.
   */
  public long getMinHeadroomBytes(int percent) {
    return candidates.stream()
        .mapToLong(volume -> volume.getCopyableBytes(percent, SpaceUse.MOVE))
        .min()
        .orElse(UNLIMITED_BYTES);
  }

  /**
   * Returns the indexes of the volumes above {@code fillingPercent} whose replicas must move to
   * other brokers, because this broker's other volumes cannot bring them down to {@code
   * targetPercent}.
   */
  public int[] listOverflowing(int fillingPercent, int targetPercent) {
    return IntStream.range(0, all.size())
        .filter(index -> getHeadroomBytes(index, fillingPercent) < 0)
        .filter(index -> !canRelieveLocally(all.get(index), targetPercent))
        .toArray();
  }

  private boolean canRelieveLocally(VolumeUsage volume, int percent) {
    LongSummaryStatistics headrooms =
        all.stream()
            .filter(VolumeUsage::acceptsReplicas)
            .mapToLong(other -> other.getHeadroomBytes(percent))
            .filter(headroomBytes -> headroomBytes > 0)
            .summaryStatistics();
    long excessBytes = Math.min(volume.logBytes(), -volume.getHeadroomBytes(percent));
    return headrooms.getCount() > 0
        && headrooms.getSum() >= excessBytes
        && (excessBytes == 0 || headrooms.getMax() >= volume.minLogBytes());
  }

  private long sumBytes(ToLongFunction<VolumeUsage> getBytes) {
    return candidates.isEmpty()
        ? BrokerLoad.UNKNOWN
        : all.stream().filter(VolumeUsage::acceptsReplicas).mapToLong(getBytes).sum();
  }

  /** Returns the index of the volume that now includes {@code added}. */
  private int addVolume(VolumeUsage added) {
    for (int index = 0; index < all.size(); index++) {
      if (all.get(index).mayEqual(added)) {
        all.set(index, all.get(index).merge(added));
        return index;
      }
    }
    all.add(added);
    return all.size() - 1;
  }

  private static VolumeUsage measureDirectory(Directory directory) {
    LongSummaryStatistics sizes =
        directory.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .mapToLong(DescribeLogDirsResponse.Partition::partitionSize)
            .filter(sizeBytes -> sizeBytes > 0)
            .summaryStatistics();
    return new VolumeUsage(
        directory.totalBytes(),
        directory.usableBytes(),
        sizes.getSum(),
        sizes.getMin(),
        !directory.isCordoned());
  }
}
