package io.towline.coordinator.streams;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.RecordType;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.streams.InternalTopic;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse.Status;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.message.streams.Topology.CopartitionGroup;
import io.towline.protocol.message.streams.Topology.Subtopology;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyValue;
import org.apache.kafka.coordinator.group.streams.StreamsTopology;
import org.apache.kafka.coordinator.group.streams.topics.ConfiguredTopology;
import org.apache.kafka.coordinator.group.streams.topics.InternalTopicManager;
import org.junit.jupiter.api.Test;
import org.slf4j.helpers.NOPLogger;

/** T-680: compares the partition counts of random topologies with those of stock's coordinator. */
class StockPartitionCountsTest {
  private static final int TOPOLOGY_COUNT = 1_000;

  private record StockTopic(String name, org.apache.kafka.common.Uuid id, int partitionCount)
      implements CoordinatorMetadataImage.TopicMetadata {
    @Override
    public List<String> partitionRacks(int partition) {
      return List.of();
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);

  /** The partition counts of the topics that exist. */
  private final Map<String, Integer> topics = new HashMap<>();

  /** Each round continues from a random part of the topics, and lets a source grow. */
  @Test
  void createsTheTopicsOfStockAndRunsWhateverStockRuns() {
    int runnableCount = 0;
    int grownRunnableCount = 0;
    for (int round = 0; round < TOPOLOGY_COUNT; round++) {
      Topology topology = createTopology();
      Map<String, Integer> expectedCounts = compareWithStock(topology);
      if (expectedCounts == null) {
        continue;
      }
      expectedCounts.forEach((name, count) -> {
        if (random.nextBoolean()) {
          topics.put(name, count);
        }
      });
      compareWithStock(topology);
      topics.putAll(expectedCounts);
      runnableCount += compareWithStock(topology) == null ? 0 : 1;
      topics.merge("source-0", 1, Integer::sum);
      grownRunnableCount += compareWithStock(topology) == null ? 0 : 1;
    }
    assertThat(runnableCount).isGreaterThan(TOPOLOGY_COUNT / 2);
    assertThat(grownRunnableCount).isGreaterThan(TOPOLOGY_COUNT / 20);
  }

  /** Release 0.4.0 and the classic protocol derive other counts, which are copartitioned too. */
  @Test
  void runsOnAnyExistingTopicsThatAreCopartitioned() {
    int checkedCount = 0;
    for (int round = 0; round < TOPOLOGY_COUNT; round++) {
      Topology topology = createTopology();
      Status problem = resolveTopology(topology).getProblem();
      if (problem == null || problem.statusCode() != Status.MISSING_INTERNAL_TOPICS) {
        continue;
      }
      topology.subtopologies().forEach(this::createCopartitionedTopics);

      assertThat(resolveTopology(topology).getProblem()).as("%s %s", topology, topics).isNull();
      checkedCount++;

      for (Subtopology part : topology.subtopologies()) {
        if (!part.copartitionGroups().isEmpty()) {
          String name = part.repartitionSourceTopics().getFirst().name();
          topics.merge(name, 1, Integer::sum);
          assertThat(resolveTopology(topology).getProblem())
              .extracting(Status::statusCode)
              .isEqualTo(Status.INCORRECTLY_PARTITIONED_TOPICS);
          break;
        }
      }
    }
    assertThat(checkedCount).isGreaterThan(TOPOLOGY_COUNT / 2);
  }

  private void createCopartitionedTopics(Subtopology part) {
    part.repartitionSourceTopics().stream()
        .filter(topic -> topic.partitions() > 0)
        .forEach(topic -> topics.put(topic.name(), topic.partitions()));
    List<String> inputs = Topologies.listInputs(part);
    for (String name : inputs) {
      boolean followsInput =
          !part.copartitionGroups().isEmpty() && inputs.stream().anyMatch(topics::containsKey);
      topics.putIfAbsent(
          name, followsInput ? Topologies.countTasks(part, topics) : random.nextInt(1, 7));
    }
    part.stateChangelogTopics()
        .forEach(topic -> topics.put(topic.name(), Topologies.countTasks(part, topics)));
  }

  /** Returns the counts of the topics to create, or null if stock refuses the topology. */
  private Map<String, Integer> compareWithStock(Topology topology) {
    ConfiguredTopology expected = resolveWithStock(topology);
    if (expected.subtopologies().isEmpty()) {
      return null;
    }
    var expectedCounts = new HashMap<String, Integer>();
    expected
        .internalTopicsToBeCreated()
        .forEach((name, topic) -> expectedCounts.put(name, topic.numPartitions()));
    ResolvedTopology actual = resolveTopology(topology);
    Map<String, Integer> actualCounts =
        actual.getMissingTopics().stream()
            .collect(Collectors.toMap(topic -> topic.name(), topic -> topic.numPartitions()));
    assertThat(actualCounts).as("%s %s", topology, topics).isEqualTo(expectedCounts);
    if (expected.isReady()) {
      assertThat(actual.getProblem()).as("%s %s", topology, topics).isNull();
      assertThat(actual.countTasks(/* onlyStateful= */ false))
          .isEqualTo(
              expected.subtopologies().orElseThrow().values().stream()
                  .mapToLong(part -> part.numberOfTasks())
                  .sum());
    }
    return expectedCounts;
  }

  /** Replaces {@link #topics} with the sources of an acyclic topology with shuffled ids. */
  private Topology createTopology() {
    topics.clear();
    int partCount = random.nextInt(2, random.nextBoolean() ? 6 : 30);
    int fixedCount = random.nextInt(3) == 0 ? random.nextInt(1, 7) : 0;
    var ids = new ArrayList<Integer>();
    var sinks = new ArrayList<List<String>>();
    for (int index = 0; index < partCount; index++) {
      ids.add(random.nextInt(index + 1), index);
      sinks.add(new ArrayList<>());
    }
    var parts = new ArrayList<Subtopology>();
    for (int index = partCount - 1; index >= 0; index--) {
      var repartitions = new ArrayList<InternalTopic>();
      for (int count = index == 0 ? 0 : random.nextInt(3); count > 0; count--) {
        String name = "repartition-%d-%d".formatted(index, count);
        repartitions.add(createInternalTopic(name, random.nextInt(12) == 0 ? fixedCount : 0));
        random
            .ints(2, 0, index)
            .limit(random.nextInt(1, 3))
            .distinct()
            .forEach(writerIndex -> sinks.get(writerIndex).add(name));
      }
      List<String> sources =
          repartitions.isEmpty() || random.nextBoolean() ? List.of("source-" + index) : List.of();
      sources.forEach(name -> topics.put(name, random.nextInt(1, 7)));
      boolean isJoin = sources.size() + repartitions.size() > 1 && random.nextInt(4) > 0;
      var group =
          new CopartitionGroup(
              listIndexes(sources.size()), List.of(), listIndexes(repartitions.size()));
      parts.add(
          new Subtopology(
              ids.get(index).toString(),
              sources,
              List.of(),
              random.nextBoolean()
                  ? List.of(createInternalTopic("changelog-" + index, 0))
                  : List.of(),
              sinks.get(index),
              repartitions,
              isJoin ? List.of(group) : List.of()));
    }
    return Topologies.normalize(new Topology(0, parts));
  }

  private ResolvedTopology resolveTopology(Topology topology) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    topics.forEach((name, count) -> {
      var topicId = new Uuid(7, random.nextLong());
      builder.replay(new TopicRecord(name, topicId));
      for (int index = 0; index < count; index++) {
        builder.replay(
            new PartitionRecordBuilder()
                .setTopicId(topicId)
                .setPartitionId(index)
                .setReplicas(new int[] {1})
                .setIsr(new int[] {1})
                .setLeader(1)
                .build());
      }
    });
    return new ResolvedTopology(topology, builder.build());
  }

  private ConfiguredTopology resolveWithStock(Topology topology) {
    ByteBuffer value = RecordType.STREAMS_TOPOLOGY.encodeValue(topology);
    short version = value.getShort();
    var stored = new StreamsGroupTopologyValue(new ByteBufferAccessor(value), version);
    // Stock's derivation only looks up topics by name.
    var image =
        (CoordinatorMetadataImage)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorMetadataImage.class},
                (_, _, arguments) ->
                    Optional.ofNullable(topics.get((String) arguments[0]))
                        .map(count ->
                            new StockTopic(
                                (String) arguments[0],
                                org.apache.kafka.common.Uuid.ONE_UUID,
                                count)));
    return InternalTopicManager.configureTopics(
        NOPLogger.NOP_LOGGER,
        "group",
        "member",
        0,
        StreamsTopology.fromRecord(stored),
        image,
        Time.SYSTEM);
  }

  private static List<Short> listIndexes(int count) {
    return IntStream.range(0, count).mapToObj(index -> (short) index).toList();
  }

  private static InternalTopic createInternalTopic(String name, int fixedCount) {
    return new InternalTopic(name, fixedCount, (short) 0, List.of());
  }
}
