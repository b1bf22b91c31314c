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
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the reassignments in progress. */
public final class ListReassignmentsHandler
    implements RequestHandler<
        ListPartitionReassignmentsRequest, ListPartitionReassignmentsResponse> {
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
    var partitionsByTopic =
        new LinkedHashMap<String, List<ListPartitionReassignmentsResponse.Partition>>();
    for (PartitionEntry entry : findReassignments(changes.getImage(), request.topics())) {
      Partition partition = entry.partition();
      partitionsByTopic
          .computeIfAbsent(entry.topic().name(), _ -> new ArrayList<>())
          .add(
              new ListPartitionReassignmentsResponse.Partition(
                  entry.index(),
                  partition.replicas(),
                  partition.addingReplicas(),
                  partition.removingReplicas()));
    }
    return new ListPartitionReassignmentsResponse(
        0,
        ErrorCode.NONE.code(),
        null,
        partitionsByTopic.entrySet().stream()
            .map(topic ->
                new ListPartitionReassignmentsResponse.Topic(topic.getKey(), topic.getValue()))
            .toList());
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
