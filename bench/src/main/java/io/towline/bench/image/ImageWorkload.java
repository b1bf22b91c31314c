package io.towline.bench.image;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.BootstrapRecords;
import io.towline.metadata.feature.MetadataVersion;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The encoded input of {@link ImageBenchmark}.
 *
 * @param reassignments 50,000 changes that each add a replica, in batches of 500
 * @param isrChanges 50,000 changes of ISR and leader, in batches of 500
 * @param singleChanges 1,000 batches of one ISR change
 */
record ImageWorkload(
    List<ByteBuffer> snapshot,
    List<ByteBuffer> reassignments,
    List<ByteBuffer> isrChanges,
    List<ByteBuffer> singleChanges) {
  private static final MetadataVersion VERSION = MetadataVersion.LATEST;
  private static final int REPLICATION_FACTOR = 3;

  static ImageWorkload generate(int brokerCount, int topicCount, int partitionsPerTopic) {
    var random = new SplittableRandom(1);
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    BootstrapRecords.create(VERSION, Map.of(), List.of()).forEach(builder::apply);
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      builder.apply(
          new RegisterBrokerRecordBuilder()
              .setBrokerId(brokerId)
              .setLogDirs(listDirectories(brokerId))
              .build());
    }
    List<Uuid> topicIds = Stream.generate(() -> Uuid.generate(random)).limit(topicCount).toList();
    for (Uuid topicId : topicIds) {
      builder.apply(new TopicRecord("topic-" + builder.topicCount(), topicId));
      for (int index = 0; index < partitionsPerTopic; index++) {
        int[] replicas = random.ints(0, brokerCount).distinct().limit(REPLICATION_FACTOR).toArray();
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
    MetadataImage image = builder.build();
    List<ByteBuffer> snapshot = new ArrayList<>();
    new SnapshotBatches(image, 0).forEachRemaining(snapshot::add);

    Supplier<PartitionEntry> picker =
        () -> {
          Topic topic =
              Objects.requireNonNull(image.getTopic(topicIds.get(random.nextInt(topicCount))));
          int index = random.nextInt(partitionsPerTopic);
          return new PartitionEntry(topic, index, topic.requirePartition(index));
        };
    return new ImageWorkload(
        snapshot,
        encode(100, 500, () -> addReplica(picker.get(), random, brokerCount)),
        encode(100, 500, () -> removeLeader(picker.get())),
        encode(1_000, 1, () -> removeLeader(picker.get())));
  }

  private static List<ByteBuffer> encode(
      int batchCount, int recordsPerBatch, Supplier<MetadataRecord> records) {
    return Stream.generate(() ->
            MetadataBatchBuilder.encode(
                Stream.generate(records).limit(recordsPerBatch).toList(), VERSION, 0))
        .limit(batchCount)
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

  private static PartitionChangeRecordBuilder beginChange(PartitionEntry entry) {
    return new PartitionChangeRecordBuilder()
        .setTopicId(entry.topic().id())
        .setPartitionId(entry.index());
  }

  private static List<Uuid> listDirectories(int... brokerIds) {
    return IntStream.of(brokerIds).mapToObj(brokerId -> new Uuid(1, brokerId)).toList();
  }
}
