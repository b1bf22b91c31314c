package io.towline.controller.balance.plan;

import static java.util.Objects.requireNonNull;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.load.Volumes;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.TopicRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Brokers and partitions with known loads, to which a test applies plans. */
final class ModelCluster {
  static final long MIB = 1 << 20;
  private static final int PARTITIONS_PER_TOPIC = 50;

  final SplittableRandom random;
  final Map<Integer, BrokerRole> roles = new TreeMap<>();
  final Map<Integer, Long> capacitiesBytes = new HashMap<>();
  final Set<Integer> exemptBrokerIds = new HashSet<>();
  final Set<Integer> manualPartitions = new HashSet<>();
  final Map<Uuid, Integer> replicationFactors = new HashMap<>();
  final Set<PlanInput.Goal> goals =
      EnumSet.complementOf(EnumSet.of(PlanInput.Goal.MIX_BROKER_KINDS));
  final List<int[]> assignments = new ArrayList<>();

  private final List<long[]> sizesAndRates = new ArrayList<>();
  private final Map<Integer, RegisterBrokerRecord> registrations = new TreeMap<>();

  ModelCluster(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Adds Towline brokers with the next ids, in the rack {@code id % rackCount}. */
  ModelCluster addBrokers(int count, int rackCount) {
    for (int index = 0; index < count; index++) {
      addBroker("rack-" + roles.size() % rackCount, /* isTowline= */ true);
    }
    return this;
  }

  void addBroker(String rack, boolean isTowline) {
    int id = roles.size();
    Uuid incarnationId = isTowline ? IncarnationIds.generate(random) : Uuid.generate(random);
    roles.put(id, BrokerRole.AVAILABLE);
    registrations.put(
        id,
        new RegisterBrokerRecord(
            id,
            false,
            incarnationId,
            id,
            List.of(),
            List.of(),
            rack,
            false,
            false,
            List.of(),
            null));
  }

  void addPartition(long sizeBytes, long byteRate, int... replicas) {
    assignments.add(replicas);
    sizesAndRates.add(new long[] {sizeBytes, byteRate});
  }

  /**
   * Adds partitions on random brokers in different racks. Sizes and rates are log-normal with the
   * standard deviation {@code skew}, and correlated.
   */
  ModelCluster addRandomPartitions(int count, int replicationFactor, double skew) {
    long rackCount = registrations.keySet().stream().map(this::getRack).distinct().count();
    for (int index = 0; index < count; index++) {
      int[] replicas = new int[replicationFactor];
      Arrays.fill(replicas, -1);
      var racks = new HashSet<String>();
      for (int position = 0; position < replicationFactor; ) {
        int id = random.nextInt(roles.size());
        if (!BrokerIds.contains(replicas, id)
            && (racks.add(getRack(id)) || position >= rackCount)) {
          replicas[position++] = id;
        }
      }
      double weight = Math.exp(skew * Math.clamp(random.nextGaussian(), -2.5, 2.5));
      addPartition(
          (long) (100 * MIB * weight),
          (long) (50_000 * weight * random.nextDouble(0.5, 2)),
          replicas);
    }
    return this;
  }

  String getRack(int brokerId) {
    return requireNonNull(requireNonNull(registrations.get(brokerId)).rack());
  }

  long countRacks(int[] brokerIds) {
    return Arrays.stream(brokerIds).mapToObj(this::getRack).distinct().count();
  }

  static Uuid getTopicId(int number) {
    return new Uuid(1, number / PARTITIONS_PER_TOPIC);
  }

  static int getNumber(Move move) {
    return (int) move.topicId().low() * PARTITIONS_PER_TOPIC + move.index();
  }

  Plan computePlan() {
    return MovePlanner.computePlan(buildInput());
  }

  /** Applies plans until one is empty, and returns their moves. */
  List<Move> applyPlans() {
    var moves = new ArrayList<Move>();
    for (int planCount = 0; planCount < 4; planCount++) {
      Plan plan = computePlan();
      if (plan.moves().isEmpty()) {
        return moves;
      }
      plan.moves().forEach(move -> assignments.set(getNumber(move), move.target()));
      moves.addAll(plan.moves());
    }
    throw new AssertionError("The fifth plan still has moves: " + computePlan().moves().size());
  }

  /** Returns each broker's sum, by id, computed independently of the planner. */
  long[] sumLoads(Metric metric) {
    long[] loads = new long[roles.size()];
    for (int number = 0; number < assignments.size(); number++) {
      int[] replicas = assignments.get(number);
      long[] values = sizesAndRates.get(number);
      long weight =
          metric == Metric.BYTES ? values[0] : metric == Metric.LEADER_TRAFFIC ? values[1] : 1;
      for (int position = metric.countsOnlyLeader() ? 0 : replicas.length - 1;
          position >= 0;
          position--) {
        loads[replicas[position]] += weight;
      }
    }
    return loads;
  }

  /** Returns the highest load of an available broker over their mean. */
  double getMaxRatio(Metric metric) {
    long[] loads = sumLoads(metric);
    var statistics =
        roles.keySet().stream()
            .filter(id -> roles.get(id) == BrokerRole.AVAILABLE)
            .mapToLong(id -> loads[id])
            .summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }

  /** Returns the bytes that any plan copies to empty the evacuated and even out the others. */
  double computeLeastBytes() {
    long[] loads = sumLoads(Metric.BYTES);
    List<Integer> ids =
        roles.keySet().stream().filter(id -> roles.get(id) == BrokerRole.AVAILABLE).toList();
    double mean = (double) Arrays.stream(loads).sum() / ids.size();
    return ids.stream().mapToDouble(id -> Math.max(0, mean - loads[id])).sum();
  }

  /** Returns the input, in which a lost or unavailable broker is outside every ISR. */
  PlanInput buildInput() {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    registrations.values().forEach(builder::replay);
    for (int number = 0; number < assignments.size(); number++) {
      if (number % PARTITIONS_PER_TOPIC == 0) {
        builder.replay(new TopicRecord("topic-" + number, getTopicId(number)));
      }
      int[] replicas = assignments.get(number);
      int[] isr = Arrays.stream(replicas).filter(this::isRunning).toArray();
      builder.replay(
          new PartitionRecord(
              number % PARTITIONS_PER_TOPIC,
              getTopicId(number),
              replicas,
              isr,
              BrokerIds.NONE,
              BrokerIds.NONE,
              isr.length == 0 ? Partition.NO_LEADER : isr[0],
              Partition.RECOVERED,
              0,
              0,
              List.of(),
              null,
              null));
    }
    MetadataImage image = builder.build();
    return new PlanInput(
        image,
        image.getBrokers().stream()
            .collect(Collectors.toMap(Broker::id, broker -> measureLoad(image, broker.id()))),
        roles,
        BrokerRole.UNAVAILABLE,
        exemptBrokerIds,
        replicationFactors,
        topic ->
            index ->
                !manualPartitions.isEmpty() && manualPartitions.contains(getNumber(topic, index)),
        goals,
        80);
  }

  private boolean isRunning(int brokerId) {
    return roles.get(brokerId) == BrokerRole.AVAILABLE
        || roles.get(brokerId) == BrokerRole.DRAINING;
  }

  private static int getNumber(Topic topic, int index) {
    return (int) topic.id().low() * PARTITIONS_PER_TOPIC + index;
  }

  private BrokerLoad measureLoad(MetadataImage image, int brokerId) {
    List<PartitionEntry> entries = image.getPartitionsOfBroker(brokerId);
    long[] sizesBytes = mapEntries(entries, entry -> getValues(entry)[0]);
    float[] rates = new float[entries.size()];
    for (int index = 0; index < rates.length; index++) {
      rates[index] = getValues(entries.get(index))[1];
    }
    long sizeBytes = Arrays.stream(sizesBytes).sum();
    long capacityBytes = capacitiesBytes.getOrDefault(brokerId, 1L << 50);
    var log = new DescribeLogDirsResponse.Partition(0, sizeBytes, 0, false);
    var directory =
        new DescribeLogDirsResponse.Directory(
            (short) 0,
            "/data",
            List.of(new DescribeLogDirsResponse.Topic("all", List.of(log))),
            capacityBytes,
            capacityBytes - sizeBytes,
            false);
    return new BrokerLoad(
        0,
        new Volumes(
            new DescribeLogDirsResponse(0, (short) 0, List.of(directory)), /* isTowline= */ true),
        new BrokerLoad.Totals(sizeBytes, 0, 0, 0, 0),
        mapEntries(entries, entry -> BrokerLoad.createKey(entry.topic(), entry.index())),
        sizesBytes,
        new short[rates.length],
        rates,
        rates,
        new float[rates.length]);
  }

  private long[] getValues(PartitionEntry entry) {
    return sizesAndRates.get(getNumber(entry.topic(), entry.index()));
  }

  private static long[] mapEntries(
      List<PartitionEntry> entries, ToLongFunction<PartitionEntry> mapper) {
    return entries.stream().mapToLong(mapper).toArray();
  }
}
