package io.towline.controller.balance.load;

import static io.towline.controller.balance.load.BrokerLoad.UNKNOWN;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsResponse.Directory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a DescribeLogDirs response into a {@link BrokerLoad}. A replica's write rate is its growth
 * between two samples in which it was in sync. An interval in which it shrank tells nothing.
 *
 * <p>Rates are comparable after a burst only if they cover the same time. So the replica of a new
 * topic starts with the rate 0 for all earlier time, and another new replica with the history of a
 * peer.
 */
final class LoadSampler {
  /** A rate is the mean of all intervals until they cover this time, and then decays over it. */
  private static final float SMOOTHING_SECONDS = 120;

  /**
   * What is known before a broker's response.
   *
   * @param loads the latest samples, by broker id
   * @param removedReplicas what the previous samples had and the latest ones lack
   * @param startMs when the sampling began
   * @param firstNewTopicSlot topics from this slot on are newer than that broker's latest sample
   */
  record History(
      Map<Integer, BrokerLoad> loads,
      List<BrokerLoad> removedReplicas,
      long startMs,
      int firstNewTopicSlot) {}

  private record Rate(float bytesPerSecond, float observedSeconds) {
    /** A replica outside the ISR grows by copying. */
    static final Rate OUT_OF_SYNC = new Rate(UNKNOWN, UNKNOWN);

    static final Rate UNOBSERVED = new Rate(UNKNOWN, 0);

    Rate addInterval(long growthBytes, float seconds) {
      return growthBytes < 0 || seconds <= 0
          ? this
          : new Rate(
              (bytesPerSecond * observedSeconds + growthBytes) / (observedSeconds + seconds),
              Math.min(SMOOTHING_SECONDS, observedSeconds + seconds));
    }
  }

  private record Replica(long key, Partition partition, long sizeBytes, int volumeIndex) {}

  private LoadSampler() {}

  static BrokerLoad computeLoad(
      MetadataImage image,
      int brokerId,
      DescribeLogDirsResponse response,
      long timeMs,
      History history) {
    Broker broker = image.getBroker(brokerId);
    var volumes =
        new Volumes(
            response, broker != null && IncarnationIds.isFromTowline(broker.incarnationId()));
    List<Replica> replicas = listReplicas(image, brokerId, response, volumes);
    long[] keys = replicas.stream().mapToLong(Replica::key).toArray();
    long[] sizesBytes = replicas.stream().mapToLong(Replica::sizeBytes).toArray();
    short[] volumeIndexes = new short[keys.length];
    float[] rates = new float[keys.length];
    float[] latestRates = new float[keys.length];
    BrokerLoad previous = history.loads().get(brokerId);
    float[] observedSeconds = new float[keys.length];
    for (int index = 0; index < keys.length; index++) {
      Rate rate = computeRate(replicas.get(index), brokerId, timeMs, history);
      volumeIndexes[index] = (short) replicas.get(index).volumeIndex();
      rates[index] = rate.bytesPerSecond();
      latestRates[index] = computeLatestRate(replicas.get(index), previous, timeMs, rate);
      observedSeconds[index] = rate.observedSeconds();
    }
    return new BrokerLoad(
        timeMs,
        volumes,
        sumTotals(image, brokerId, replicas, rates),
        keys,
        sizesBytes,
        volumeIndexes,
        rates,
        latestRates,
        observedSeconds);
  }

  /** Returns the {@code smoothed} rate unless the interval since {@code previous} shows one. */
  private static float computeLatestRate(
      Replica replica, @Nullable BrokerLoad previous, long timeMs, Rate smoothed) {
    if (previous == null
        || smoothed.observedSeconds() < 0
        || findRate(previous, replica.key()).observedSeconds() < 0) {
      return smoothed.bytesPerSecond();
    }
    return new Rate(smoothed.bytesPerSecond(), 0)
        .addInterval(
            replica.sizeBytes() - previous.getSizeBytes(replica.key()),
            (timeMs - previous.timeMs()) / 1000f)
        .bytesPerSecond();
  }

  private static Rate computeRate(Replica replica, int brokerId, long timeMs, History history) {
    if (!replica.partition().isInIsr(brokerId)) {
      return Rate.OUT_OF_SYNC;
    }
    BrokerLoad previous = history.loads().get(brokerId);
    if (previous != null) {
      float seconds = (timeMs - previous.timeMs()) / 1000f;
      Rate rate = findRate(previous, replica.key());
      if (rate.observedSeconds() >= 0) {
        return rate.addInterval(
            replica.sizeBytes() - previous.getSizeBytes(replica.key()), seconds);
      } else if (BrokerLoad.getTopicSlot(replica.key()) >= history.firstNewTopicSlot()) {
        float earlierSeconds = (previous.timeMs() - history.startMs()) / 1000f;
        return new Rate(0, Math.min(SMOOTHING_SECONDS, earlierSeconds))
            .addInterval(replica.sizeBytes(), seconds);
      }
    }
    Rate rate =
        inheritLongestRate(
            Arrays.stream(replica.partition().replicas())
                .mapToObj(history.loads()::get)
                .filter(Objects::nonNull),
            replica,
            timeMs);
    // A move can replace every replica between two samples.
    if (rate.observedSeconds() < 0 && previous != null) {
      rate =
          inheritLongestRate(
              Stream.concat(history.loads().values().stream(), history.removedReplicas().stream()),
              replica,
              timeMs);
    }
    return rate.observedSeconds() < 0 ? Rate.UNOBSERVED : rate;
  }

  private static Rate inheritLongestRate(Stream<BrokerLoad> peers, Replica replica, long timeMs) {
    return peers
        .map(peer -> inheritRate(peer, replica, timeMs))
        .reduce(
            Rate.OUT_OF_SYNC,
            (longest, rate) -> rate.observedSeconds() > longest.observedSeconds() ? rate : longest);
  }

  /**
   * Extends the rate of the replica on {@code peer} until {@code timeMs}. Compaction and retention
   * also make two replicas differ in size, so the difference counts only up to twice that rate.
   */
  private static Rate inheritRate(BrokerLoad peer, Replica replica, long timeMs) {
    Rate rate = findRate(peer, replica.key());
    float seconds = (timeMs - peer.timeMs()) / 1000f;
    long growthBytes = replica.sizeBytes() - peer.getSizeBytes(replica.key());
    return rate.observedSeconds() <= 0
        ? rate
        : rate.addInterval(
            Math.min(growthBytes, (long) (2 * rate.bytesPerSecond() * seconds)), seconds);
  }

  private static Rate findRate(BrokerLoad load, long key) {
    int index = Arrays.binarySearch(load.keys(), key);
    return index < 0
        ? Rate.OUT_OF_SYNC
        : new Rate(load.byteRates()[index], load.observedSeconds()[index]);
  }

  private static List<Replica> listReplicas(
      MetadataImage image, int brokerId, DescribeLogDirsResponse response, Volumes volumes) {
    var replicas = new ArrayList<Replica>();
    for (Directory directory : response.results()) {
      int volumeIndex = volumes.findIndex(directory.logDir());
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
                    Math.max(0, log.partitionSize()),
                    volumeIndex));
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
