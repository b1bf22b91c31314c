package io.towline.plugins.node;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;

/** Describes a metadata image as Kafka's {@link Cluster}. */
final class ClusterDescription {
  private ClusterDescription() {}

  static Cluster describeCluster(String clusterId, MetadataImage image) {
    var nodes = new HashMap<Integer, Node>();
    for (Broker broker : image.getBrokers()) {
      if (!broker.isFenced() && !broker.endpoints().isEmpty()) {
        RegisteredEndpoint endpoint = broker.endpoints().getFirst();
        nodes.put(
            broker.id(), new Node(broker.id(), endpoint.host(), endpoint.port(), broker.rack()));
      }
    }
    Function<int[], Node[]> lookup =
        ids ->
            IntStream.of(ids)
                .mapToObj(id -> nodes.getOrDefault(id, new Node(id, "", -1)))
                .toArray(Node[]::new);
    var partitions = new ArrayList<PartitionInfo>();
    var internalTopics = new HashSet<String>();
    for (Topic topic : image.getTopics()) {
      if (TopicNames.isInternal(topic.name())) {
        internalTopics.add(topic.name());
      }
      for (int index = 0; index < topic.partitionCount(); index++) {
        Partition partition = topic.requirePartition(index);
        partitions.add(
            new PartitionInfo(
                topic.name(),
                index,
                nodes.get(partition.leader()),
                lookup.apply(partition.replicas()),
                lookup.apply(partition.isr())));
      }
    }
    return new Cluster(clusterId, nodes.values(), partitions, Set.of(), internalTopics);
  }
}
