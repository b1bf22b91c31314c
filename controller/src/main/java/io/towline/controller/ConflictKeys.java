package io.towline.controller;

import io.towline.protocol.Request;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlteredResource;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * The resources by which {@link ChangeOrder} compares changes, as hashes. A change conflicts with
 * an earlier arrival that has recorded one of its checked keys. The frequent kinds of change name
 * their resources, and the others conflict with every change. A collision costs a round trip.
 */
record ConflictKeys(List<Long> checkedKeys, List<Long> recordedKeys) {
  private static final long ANY_CHANGE = createKey("", Integer.MIN_VALUE);
  private static final long DELETION_BY_ID = createKey("", Integer.MIN_VALUE + 1);

  /** The qualifier of a topic's creation and deletion. A partition's is its index. */
  private static final int TOPIC_NAME = -1;

  /** The qualifier of a resource's configs is this plus the resource type. */
  private static final int CONFIG_BASE = -1_000;

  static ConflictKeys fromRequest(Request<?> change) {
    var keys = new ConflictKeys(new ArrayList<>(), new ArrayList<>());
    switch (change) {
      case AlterConfigsRequest request -> request.resources().forEach(keys::addConfig);
      case IncrementalAlterConfigsRequest request -> request.resources().forEach(keys::addConfig);
      case AlterPartitionReassignmentsRequest request ->
          request.topics().forEach(keys::addReassignments);
      case CreateTopicsRequest request -> {
        keys.checkedKeys.add(DELETION_BY_ID);
        request.topics().forEach(topic -> keys.addKey(createKey(topic.name(), TOPIC_NAME)));
      }
      case DeleteTopicsRequest request -> {
        keys.checkedKeys.add(ANY_CHANGE);
        for (DeleteTopicsRequest.Topic topic : request.listReferences()) {
          keys.recordedKeys.add(
              topic.name() == null ? DELETION_BY_ID : createKey(topic.name(), TOPIC_NAME));
        }
      }
      default -> keys.checkedKeys.add(ANY_CHANGE);
    }
    keys.recordedKeys.add(ANY_CHANGE);
    return keys;
  }

  private void addConfig(AlteredResource resource) {
    checkedKeys.add(createKey(resource.resourceName(), TOPIC_NAME));
    addKey(createKey(resource.resourceName(), CONFIG_BASE + resource.resourceType()));
  }

  private void addReassignments(AlterPartitionReassignmentsRequest.Topic topic) {
    checkedKeys.add(createKey(topic.name(), TOPIC_NAME));
    topic
        .partitions()
        .forEach(partition -> addKey(createKey(topic.name(), partition.partitionIndex())));
  }

  private void addKey(Long key) {
    checkedKeys.add(key);
    recordedKeys.add(key);
  }

  /** The odd multiplier spreads similar names and indexes over a hash table. */
  private static long createKey(String name, int qualifier) {
    return name.hashCode() * 0x9E3779B97F4A7C15L + qualifier;
  }
}
