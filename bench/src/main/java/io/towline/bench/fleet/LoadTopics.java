package io.towline.bench.fleet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;

/** Numbered topics of equal size. */
record LoadTopics(Target target, String prefix, int topicCount) {
  private static final int PARTITIONS_PER_TOPIC = 100;
  private static final int TOPICS_PER_REQUEST = 20;

  static List<Integer> getReplicaIds(TopicPartitionInfo partition) {
    return partition.replicas().stream().map(Node::id).toList();
  }

  List<String> getNames() {
    return IntStream.range(0, topicCount).mapToObj(index -> prefix + index).toList();
  }

  int getPartitionCount() {
    return topicCount * PARTITIONS_PER_TOPIC;
  }

  TopicPartition getPartition(int index) {
    return new TopicPartition(prefix + index / PARTITIONS_PER_TOPIC, index % PARTITIONS_PER_TOPIC);
  }

  void createTopics() throws ExecutionException, InterruptedException {
    for (List<NewTopic> topics :
        getNames().stream()
            .map(name ->
                new NewTopic(name, PARTITIONS_PER_TOPIC, (short) 3)
                    .configs(Map.of("min.insync.replicas", "2")))
            .gather(Gatherers.windowFixed(TOPICS_PER_REQUEST))
            .toList()) {
      target.admin.createTopics(topics).all().get();
    }
  }

  void writeInitialRecords() throws InterruptedException {
    writeRecords(
        target.workload.getInt("initial.record.bytes"), /* shareIndex= */ 0, /* shareCount= */ 1);
  }

  /** Writes one record to every partition of one share of the topics. */
  void writeRecords(int sizeBytes, int shareIndex, int shareCount) throws InterruptedException {
    byte[] value = new byte[sizeBytes];
    new Random(1).nextBytes(value);
    int writerCount = target.workload.getInt("initial.writer.count");
    Threads.runInParallel(
        writerCount,
        writerIndex -> {
          List<String> names =
              IntStream.iterate(
                      shareIndex * writerCount + writerIndex,
                      index -> index < topicCount,
                      index -> index + writerCount * shareCount)
                  .mapToObj(index -> prefix + index)
                  .toList();
          try (var producer = target.createProducer(Map.of("linger.ms", "20"))) {
            // One thread would fetch the metadata of one further topic in each round trip.
            Threads.runInParallel(names.size(), index -> producer.partitionsFor(names.get(index)));
            var sends = new ArrayList<Future<RecordMetadata>>();
            for (String name : names) {
              for (int index = 0; index < PARTITIONS_PER_TOPIC; index++) {
                sends.add(producer.send(new ProducerRecord<>(name, index, null, value)));
              }
            }
            for (Future<RecordMetadata> send : sends) {
              send.get();
            }
          }
        });
  }

  Map<TopicPartition, TopicPartitionInfo> describePartitions()
      throws ExecutionException, InterruptedException {
    var partitions = new HashMap<TopicPartition, TopicPartitionInfo>();
    // By name, the client would ask for 2,000 partitions at a time.
    var listings = target.admin.listTopics().namesToListings().get();
    List<Uuid> topicIds =
        getNames().stream().map(name -> requireNonNull(listings.get(name)).topicId()).toList();
    target
        .admin
        .describeTopics(TopicCollection.ofTopicIds(topicIds))
        .allTopicIds()
        .get()
        .forEach((_, topic) ->
            topic
                .partitions()
                .forEach(info ->
                    partitions.put(new TopicPartition(topic.name(), info.partition()), info)));
    return partitions;
  }
}
