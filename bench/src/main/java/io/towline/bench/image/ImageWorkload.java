package io.towline.bench.image;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.metadata.log.SnapshotBatches;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The encoded input of {@link ImageBenchmark}.
 *
 * @param reassignments 50,000 changes that each add a replica, in topic order and batches of 500
 * @param isrChanges 50,000 changes of ISR and leader, in topic order and batches of 500
 * @param scatteredIsrChanges as many in random order, where each one misses the CPU caches
 * @param singleChanges 1,000 batches of one ISR change
 */
record ImageWorkload(
    List<ByteBuffer> snapshot,
    List<ByteBuffer> reassignments,
    List<ByteBuffer> isrChanges,
    List<ByteBuffer> scatteredIsrChanges,
    List<ByteBuffer> singleChanges) {
  private static final MetadataVersion VERSION = MetadataVersion.LATEST;
  private static final int REPLICATION_FACTOR = 3;
  private static final int CHANGE_COUNT = 50_000;

  static ImageWorkload generate(int brokerCount, int topicCount, int partitionsPerTopic) {
    var random = new SplittableRandom(1);
    List<Uuid> topicIds = Stream.generate(() -> Uuid.generate(random)).limit(topicCount).toList();
    MetadataImage image = createImage(brokerCount, topicIds, partitionsPerTopic, random);
    List<ByteBuffer> snapshot = new ArrayList<>();
    new SnapshotBatches(image, 0).forEachRemaining(snapshot::add);

    Supplier<PartitionEntry> picker =
        () -> {
          Topic topic =
              Objects.requireNonNull(image.getTopic(topicIds.get(random.nextInt(topicCount))));
          int index = random.nextInt(partitionsPerTopic);
          return new PartitionEntry(topic, index, topic.requirePartition(index));
        };
    Comparator<PartitionEntry> tableOrder =
        Comparator.<PartitionEntry>comparingInt(entry -> entry.topic().slot())
            .thenComparingInt(PartitionEntry::index);
    return new ImageWorkload(
        snapshot,
        encode(
            500,
            Stream.generate(picker)
                .limit(CHANGE_COUNT)
                .sorted(tableOrder)
                .map(entry -> addReplica(entry, random, brokerCount))),
        encode(
            500,
            Stream.generate(picker)
                .limit(CHANGE_COUNT)
                .sorted(tableOrder)
                .map(ImageWorkload::removeLeader)),
        encode(500, Stream.generate(picker).limit(CHANGE_COUNT).map(ImageWorkload::removeLeader)),
        encode(1, Stream.generate(picker).limit(1_000).map(ImageWorkload::removeLeader)));
  }

  /** Returns an image with one replica of each partition in each zone. */
  static MetadataImage createImage(
      int brokerCount, List<Uuid> topicIds, int partitionsPerTopic, RandomGenerator random) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    BootstrapRecords.create(VERSION, Map.of(), List.of()).forEach(builder::apply);
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      builder.apply(
          new RegisterBrokerRecordBuilder()
              .setBrokerId(brokerId)
              .setLogDirs(listDirectories(brokerId))
              .build());
    }
    for (Uuid topicId : topicIds) {
      builder.apply(new TopicRecord("topic-" + builder.topicCount(), topicId));
      for (int index = 0; index < partitionsPerTopic; index++) {
        int[] replicas = placeReplicas(brokerCount, random);
        builder.apply(
            new PartitionRecordBuilder()
                .setTopicId(topicId)
                .setPartitionId(index)
                .setReplicas(replicas)
                .setIsr(replicas)
                .setLeader(replicas[0])
                .setDirectories(listDirectories(replicas))
                .build());
      }
    }
    return builder.build();
  }

  static int getZone(int brokerId) {
    return brokerId % REPLICATION_FACTOR;
  }

  static int pickBroker(int zone, int brokerCount, RandomGenerator random) {
    return zone + REPLICATION_FACTOR * random.nextInt(brokerCount / REPLICATION_FACTOR);
  }

  private static int[] placeReplicas(int brokerCount, RandomGenerator random) {
    int firstZone = random.nextInt(REPLICATION_FACTOR);
    return IntStream.range(firstZone, firstZone + REPLICATION_FACTOR)
        .map(zone -> pickBroker(zone % REPLICATION_FACTOR, brokerCount, random))
        .toArray();
  }

  private static List<ByteBuffer> encode(int recordsPerBatch, Stream<MetadataRecord> records) {
    return records
        .gather(Gatherers.windowFixed(recordsPerBatch))
        .map(batch -> MetadataBatchBuilder.encode(batch, VERSION, 0))
        .toList();
  }

  private static MetadataRecord addReplica(
      PartitionEntry entry, RandomGenerator random, int brokerCount) {
    int added =
        random
            .ints(0, brokerCount)
            .filter(id -> !entry.partition().hasReplica(id))
            .findFirst()
            .orElseThrow();
    int[] replicas =
        IntStream.concat(IntStream.of(entry.partition().replicas()), IntStream.of(added)).toArray();
    return beginChange(entry)
        .setReplicas(replicas)
        .setAddingReplicas(new int[] {added})
        .setDirectories(listDirectories(replicas))
        .build();
  }

  private static MetadataRecord removeLeader(PartitionEntry entry) {
    int[] isr = Arrays.copyOfRange(entry.partition().isr(), 1, REPLICATION_FACTOR);
    return beginChange(entry).setIsr(isr).setLeader(isr[0]).build();
  }

  static PartitionChangeRecordBuilder beginChange(PartitionEntry entry) {
    return new PartitionChangeRecordBuilder()
        .setTopicId(entry.topic().id())
        .setPartitionId(entry.index());
  }

  static List<Uuid> listDirectories(int... brokerIds) {
    return IntStream.of(brokerIds)
        .mapToObj(brokerId -> Uuid.generate(new SplittableRandom(brokerId)))
        .toList();
  }
}
