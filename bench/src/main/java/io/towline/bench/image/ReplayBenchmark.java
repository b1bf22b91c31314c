package io.towline.bench.image;

import static io.towline.bench.image.ImageWorkload.beginChange;
import static io.towline.bench.image.ImageWorkload.getZone;
import static io.towline.bench.image.ImageWorkload.listDirectories;
import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.ForeignChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BatchReplay;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.metadata.log.SnapshotBatches;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times a broker's replay of compressed batches of partition changes, and compares its image with
 * the one that generated them. Usage: {@code ReplayBenchmark BROKERS TOPICS}.
 */
public final class ReplayBenchmark {
  private static final int PARTITIONS_PER_TOPIC = 100;
  private static final int RECORDS_PER_BATCH = 1_000;
  private static final int MOVE_COUNT = 25_000;
  private static final int ROUND_COUNT = 3;
  private static final int LOCAL_BROKER_ID = 1;
  private static final int LOST_ZONE = 0;

  private final Random random = new Random();
  private final ForeignChanges foreignChanges = new ForeignChanges();
  private final int brokerCount;
  private final List<Uuid> topicIds;
  private final MetadataImageBuilder expected;
  private MetadataImage image;

  private ReplayBenchmark(int brokerCount, int topicCount) {
    this.brokerCount = brokerCount;
    topicIds = Stream.generate(() -> Uuid.generate(random)).limit(topicCount).toList();
    MetadataImage source =
        ImageWorkload.createImage(brokerCount, topicIds, PARTITIONS_PER_TOPIC, random);
    expected = source.toBuilder();
    MetadataImageBuilder builder = MetadataImage.createForBroker(LOCAL_BROKER_ID).toBuilder();
    new SnapshotBatches(source, 0)
        .forEachRemaining(batches -> BatchReplay.replaySnapshotBatches(builder, batches, 1));
    image = builder.build();
  }

  public static void main(String[] arguments) {
    var benchmark =
        new ReplayBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
    System.out.println("round phase        records  CPU, ns  bytes  pauses, ns");
    for (int round = 1; round <= ROUND_COUNT; round++) {
      benchmark.runRound(round);
    }
    benchmark.verifyImage();
  }

  private void runRound(int round) {
    int[] ordered = IntStream.range(0, topicIds.size() * PARTITIONS_PER_TOPIC).toArray();
    int[] moved = Arrays.copyOf(shuffleIndexes(ordered), Math.min(MOVE_COUNT, ordered.length));
    measurePhase(round, "move starts", IntStream.of(moved).sorted().toArray(), this::startMove);
    measurePhase(round, "move ends", moved, ReplayBenchmark::completeMove);
    measurePhase(round, "zone loss", ordered, ReplayBenchmark::removeZone);
    measurePhase(round, "zone return", shuffleIndexes(ordered), ReplayBenchmark::restoreIsr);
    measurePhase(round, "elections", ordered, ReplayBenchmark::electPreferredLeader);
  }

  private void measurePhase(
      int round,
      String name,
      int[] partitionIndexes,
      Function<PartitionEntry, @Nullable MetadataRecord> changeFactory) {
    List<RecordBatch> batches = generateBatches(partitionIndexes, changeFactory);
    long recordCount = batches.stream().mapToLong(RecordBatch::recordCount).sum();
    // This collects the generator's garbage, and evicts the image from the processor's caches.
    ManagementFactory.getMemoryMXBean().gc();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long startPauseMs = readPauseMs();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (RecordBatch batch : batches) {
      MetadataImageBuilder builder = image.toBuilder();
      builder.setEndOffset(0);
      BatchReplay.replayLogBatch(builder, batch, foreignChanges);
      image = builder.build();
    }
    System.out.printf(
        "%5d %-11s %8d %8d %6d %11d%n",
        round,
        name,
        recordCount,
        (threads.getCurrentThreadCpuTime() - startNanos) / recordCount,
        (threads.getCurrentThreadAllocatedBytes() - startBytes) / recordCount,
        (readPauseMs() - startPauseMs) * 1_000_000 / recordCount);
  }

  private List<RecordBatch> generateBatches(
      int[] partitionIndexes, Function<PartitionEntry, @Nullable MetadataRecord> changeFactory) {
    var batches = new ArrayList<RecordBatch>();
    var batch = new MetadataBatchBuilder();
    for (int position = 0; position < partitionIndexes.length; position++) {
      int index = partitionIndexes[position] % PARTITIONS_PER_TOPIC;
      Topic topic =
          requireNonNull(
              expected.getTopic(topicIds.get(partitionIndexes[position] / PARTITIONS_PER_TOPIC)));
      MetadataRecord change =
          changeFactory.apply(new PartitionEntry(topic, index, topic.requirePartition(index)));
      if (change != null) {
        expected.apply(change);
        batch.append(change, MetadataVersion.LATEST, 0);
      }
      if (batch.recordCount() == RECORDS_PER_BATCH
          || (position == partitionIndexes.length - 1 && batch.recordCount() > 0)) {
        batches.add(
            RecordBatch.wrap(batch.build()).recompress(Compression.ZSTD, Integer.MAX_VALUE));
      }
    }
    return batches;
  }

  private MetadataRecord startMove(PartitionEntry entry) {
    int[] replicas = entry.partition().replicas();
    int removedId = replicas[1 + random.nextInt(replicas.length - 1)];
    int addedId = removedId;
    while (addedId == removedId) {
      addedId = ImageWorkload.pickBroker(getZone(removedId), brokerCount, random);
    }
    int[] nextReplicas = IntStream.concat(IntStream.of(replicas), IntStream.of(addedId)).toArray();
    return beginChange(entry)
        .setReplicas(nextReplicas)
        .setAddingReplicas(new int[] {addedId})
        .setRemovingReplicas(new int[] {removedId})
        .setDirectories(listDirectories(nextReplicas))
        .build();
  }

  private static MetadataRecord completeMove(PartitionEntry entry) {
    Partition partition = entry.partition();
    int[] replicas =
        IntStream.of(partition.replicas())
            .filter(id -> id != partition.removingReplicas()[0])
            .toArray();
    return beginChange(entry)
        .setIsr(replicas)
        .setLeader(partition.leader())
        .setReplicas(replicas)
        .setAddingReplicas(BrokerIds.NONE)
        .setRemovingReplicas(BrokerIds.NONE)
        .setDirectories(listDirectories(replicas))
        .build();
  }

  private static MetadataRecord removeZone(PartitionEntry entry) {
    int[] isr =
        IntStream.of(entry.partition().isr()).filter(id -> getZone(id) != LOST_ZONE).toArray();
    var change = beginChange(entry).setIsr(isr);
    return getZone(entry.partition().leader()) == LOST_ZONE
        ? change.setLeader(isr[0]).build()
        : change.build();
  }

  private static MetadataRecord restoreIsr(PartitionEntry entry) {
    return beginChange(entry).setIsr(entry.partition().replicas()).build();
  }

  private static @Nullable MetadataRecord electPreferredLeader(PartitionEntry entry) {
    return entry.partition().hasPreferredLeader()
        ? null
        : beginChange(entry).setLeader(entry.partition().replicas()[0]).build();
  }

  private int[] shuffleIndexes(int[] indexes) {
    int[] shuffled = new int[indexes.length];
    for (int position = 0; position < indexes.length; position++) {
      int other = random.nextInt(position + 1);
      shuffled[position] = shuffled[other];
      shuffled[other] = indexes[position];
    }
    return shuffled;
  }

  private void verifyImage() {
    for (Topic topic : expected.getTopics()) {
      if (!listPartitions(topic)
          .equals(listPartitions(requireNonNull(image.getTopic(topic.id()))))) {
        throw new IllegalStateException("The replayed partitions of " + topic.name() + " differ");
      }
    }
  }

  private static List<Partition> listPartitions(Topic topic) {
    return topic.partitions().streamValues().toList();
  }

  private static long readPauseMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
