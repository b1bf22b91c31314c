package io.towline.controller.partition;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists the reassignments in progress. */
public final class ListReassignmentsHandler
    implements RequestHandler<
        ListPartitionReassignmentsRequest, ListPartitionReassignmentsResponse> {
  private static final int MAX_PARTITIONS_PER_STEP = 20_000;

  @Override
  public Class<ListPartitionReassignmentsRequest> getRequestType() {
    return ListPartitionReassignmentsRequest.class;
  }

  @Override
  public int getTimeoutMs(ListPartitionReassignmentsRequest request) {
    return request.timeoutMs();
  }

  @Override
  public ListPartitionReassignmentsResponse handle(
      ListPartitionReassignmentsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.DESCRIBE);
    var topics = new ArrayList<ListPartitionReassignmentsResponse.Topic>();
    addResults(
        changes,
        findReassignments(changes.getImage(), request.topics()).iterator(),
        new HashMap<>(),
        topics);
    return new ListPartitionReassignmentsResponse(0, ErrorCode.NONE.code(), null, topics);
  }

  /** Adds {@code entries}, which are from one image, to {@code topics} in bounded steps. */
  private static void addResults(
      ChangeSet changes,
      Iterator<PartitionEntry> entries,
      Map<String, List<ListPartitionReassignmentsResponse.Partition>> partitionsByTopic,
      List<ListPartitionReassignmentsResponse.Topic> topics) {
    for (int count = 0; count < MAX_PARTITIONS_PER_STEP && entries.hasNext(); count++) {
      PartitionEntry entry = entries.next();
      Partition partition = entry.partition();
      partitionsByTopic
          .computeIfAbsent(
              entry.topic().name(),
              name -> {
                topics.add(new ListPartitionReassignmentsResponse.Topic(name, new ArrayList<>()));
                return topics.getLast().partitions();
              })
          .add(
              new ListPartitionReassignmentsResponse.Partition(
                  entry.index(),
                  partition.replicas(),
                  partition.addingReplicas(),
                  partition.removingReplicas()));
      changes.recordVisits(1);
    }
    if (entries.hasNext()) {
      changes.continueWith(later -> addResults(later, entries, partitionsByTopic, topics));
    }
  }

  private static List<PartitionEntry> findReassignments(
      MetadataView image, @Nullable List<ListPartitionReassignmentsRequest.Topic> selection) {
    if (selection == null) {
      return image.getPartitions(PartitionCondition.REASSIGNING);
    }
    var entries = new ArrayList<PartitionEntry>();
    for (ListPartitionReassignmentsRequest.Topic selected : selection) {
      Topic topic = image.getTopic(selected.name());
      if (topic == null) {
        continue;
      }
      for (int index : selected.partitionIndexes()) {
        Partition partition = topic.getPartition(index);
        if (partition != null && partition.isReassigning()) {
          entries.add(new PartitionEntry(topic, index, partition));
        }
      }
    }
    return entries;
  }
}
