package io.towline.controller.balance.load;

import static io.towline.controller.balance.load.BrokerLoad.UNKNOWN;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsResponse.Directory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a DescribeLogDirs response into a {@link BrokerLoad}. A replica's write rate is its growth
 * between two samples in which it was in sync. An interval in which it shrank tells nothing.
 */
final class LoadSampler {
  /** A rate is the mean of all intervals until they cover this time, and then decays over it. */
  private static final float SMOOTHING_SECONDS = 120;

  private record Replica(long key, Partition partition, long sizeBytes) {}

  private LoadSampler() {}

  static BrokerLoad computeLoad(
      MetadataImage image,
      int brokerId,
      DescribeLogDirsResponse response,
      long timeMs,
      @Nullable BrokerLoad previous) {
    List<Replica> replicas = listReplicas(image, brokerId, response);
    long[] keys = replicas.stream().mapToLong(Replica::key).toArray();
    long[] sizesBytes = replicas.stream().mapToLong(Replica::sizeBytes).toArray();
    float[] rates = new float[keys.length];
    float[] observedSeconds = new float[keys.length];
    for (int index = 0; index < keys.length; index++) {
      boolean isInSync = replicas.get(index).partition().isInIsr(brokerId);
      rates[index] = UNKNOWN;
      observedSeconds[index] = isInSync ? 0 : UNKNOWN;
      int previousIndex = previous == null ? -1 : Arrays.binarySearch(previous.keys(), keys[index]);
      if (!isInSync
          || previous == null
          || previousIndex < 0
          || previous.observedSeconds()[previousIndex] < 0) {
        continue;
      }
      rates[index] = previous.byteRates()[previousIndex];
      observedSeconds[index] = previous.observedSeconds()[previousIndex];
      long growthBytes = sizesBytes[index] - previous.sizesBytes()[previousIndex];
      float seconds = (timeMs - previous.timeMs()) / 1000f;
      if (growthBytes >= 0 && seconds > 0) {
        float historySeconds = observedSeconds[index];
        rates[index] = (rates[index] * historySeconds + growthBytes) / (historySeconds + seconds);
        observedSeconds[index] = Math.min(SMOOTHING_SECONDS, historySeconds + seconds);
      }
    }
    List<Directory> usable =
        response.results().stream()
            .filter(directory -> directory.errorCode() == ErrorCode.NONE.code())
            .filter(directory -> !directory.isCordoned() && directory.totalBytes() > 0)
            .toList();
    return new BrokerLoad(
        timeMs,
        usable.isEmpty() ? UNKNOWN : usable.stream().mapToLong(Directory::totalBytes).sum(),
        usable.isEmpty() ? UNKNOWN : usable.stream().mapToLong(Directory::usableBytes).sum(),
        sumTotals(image, brokerId, replicas, rates),
        keys,
        sizesBytes,
        rates,
        observedSeconds);
  }

  private static List<Replica> listReplicas(
      MetadataImage image, int brokerId, DescribeLogDirsResponse response) {
    var replicas = new ArrayList<Replica>();
    for (Directory directory : response.results()) {
      for (DescribeLogDirsResponse.Topic logs : directory.topics()) {
        Topic topic = image.getTopic(logs.name());
        for (DescribeLogDirsResponse.Partition log : logs.partitions()) {
          int index = log.partitionIndex();
          Partition partition = topic == null || index < 0 ? null : topic.getPartition(index);
          if (topic != null
              && partition != null
              && partition.hasReplica(brokerId)
              && !log.isFutureKey()) {
            replicas.add(
                new Replica(
                    BrokerLoad.createKey(topic, index),
                    partition,
                    Math.max(0, log.partitionSize())));
          }
        }
      }
    }
    replicas.sort(Comparator.comparingLong(Replica::key));
    return replicas;
  }

  private static BrokerLoad.Totals sumTotals(
      MetadataImage image, int brokerId, List<Replica> replicas, float[] rates) {
    long rackCount =
        image
            .cluster()
            .brokers()
            .streamValues()
            .filter(Broker::isActive)
            .map(Broker::getRackName)
            .distinct()
            .count();
    long sizeBytes = 0;
    double leaderRate = 0;
    int leaderCount = 0;
    int violationCount = 0;
    int laggingCount = 0;
    for (int index = 0; index < rates.length; index++) {
      sizeBytes += replicas.get(index).sizeBytes();
      Partition partition = replicas.get(index).partition();
      if (partition.leader() == brokerId) {
        leaderCount++;
        leaderRate += Math.max(0, rates[index]);
        violationCount += rackCount > 1 && violatesRacks(image, partition, rackCount) ? 1 : 0;
        laggingCount += hasLaggingReplica(image, partition) ? 1 : 0;
      }
    }
    return new BrokerLoad.Totals(
        sizeBytes, (long) leaderRate, leaderCount, violationCount, laggingCount);
  }

  private static boolean violatesRacks(MetadataImage image, Partition partition, long rackCount) {
    return !partition.isReassigning()
        && Arrays.stream(partition.replicas())
                .mapToObj(image::getBroker)
                .map(broker -> broker == null ? new Object() : broker.getRackName())
                .distinct()
                .count()
            < Math.min(rackCount, partition.replicas().length);
  }

  private static boolean hasLaggingReplica(MetadataImage image, Partition partition) {
    for (int brokerId : partition.replicas()) {
      if (!partition.isInIsr(brokerId)
          && !BrokerIds.contains(partition.addingReplicas(), brokerId)) {
        Broker broker = image.getBroker(brokerId);
        if (broker != null && broker.canLeadReplica(partition.getDirectory(brokerId))) {
          return true;
        }
      }
    }
    return false;
  }
}
