package io.towline.controller.partition;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsResponse;
import java.util.ArrayList;

/** Starts, changes and cancels partition reassignments. */
public final class AlterReassignmentsHandler
    implements RequestHandler<
        AlterPartitionReassignmentsRequest, AlterPartitionReassignmentsResponse> {
  private final Reassignments reassignments;

  public AlterReassignmentsHandler(Reassignments reassignments) {
    this.reassignments = reassignments;
  }

  @Override
  public Class<AlterPartitionReassignmentsRequest> getRequestType() {
    return AlterPartitionReassignmentsRequest.class;
  }

  @Override
  public Priority getPriority(AlterPartitionReassignmentsRequest request) {
    return Priority.forRecordCount(
        request.topics().stream().mapToLong(topic -> topic.partitions().size()).sum());
  }

  @Override
  public int getTimeoutMs(AlterPartitionReassignmentsRequest request) {
    return request.timeoutMs();
  }

  @Override
  public AlterPartitionReassignmentsResponse handle(
      AlterPartitionReassignmentsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    boolean isExpansion = ReplicaExpansions.isExpansion(context);
    var manualAssignments = new ManualAssignments();
    var topics = new ArrayList<AlterPartitionReassignmentsResponse.Topic>(request.topics().size());
    for (AlterPartitionReassignmentsRequest.Topic topic : request.topics()) {
      boolean isFixed = false;
      var results =
          new ArrayList<AlterPartitionReassignmentsResponse.Partition>(topic.partitions().size());
      for (AlterPartitionReassignmentsRequest.Partition partition : topic.partitions()) {
        int index = partition.partitionIndex();
        try {
          PartitionEntry entry = Lookups.requirePartition(changes.getImage(), topic.name(), index);
          if (partition.replicas() == null) {
            reassignments.cancelReassignment(
                changes,
                entry,
                reassignments.rules().allowsUncleanElection(changes.getImage(), entry.topic()));
          } else {
            if (isExpansion) {
              ReplicaExpansions.validateExpansion(changes.getImage(), entry, partition.replicas());
            }
            checkTarget(
                changes.getImage(),
                entry.partition(),
                partition.replicas(),
                request.allowReplicationFactorChange());
            reassignments.startReassignment(changes, entry, partition.replicas());
            if (!isExpansion) {
              ReplicaExpansions.recordReassignment(changes, entry.topic(), partition.replicas());
            }
          }

          if (!isExpansion) {
            isFixed |= ReplicaExpansions.endsExpansion(changes.getImage(), partition.replicas());
            manualAssignments.addPartitions(entry.topic().id(), index, index + 1);
          }
          results.add(
              new AlterPartitionReassignmentsResponse.Partition(
                  index, ErrorCode.NONE.code(), null));
        } catch (ApiException e) {
          results.add(
              new AlterPartitionReassignmentsResponse.Partition(
                  index, e.error().code(), e.getMessage()));
        }
      }
      ReplicaExpansions.unlistIfSettled(changes, topic.name(), isFixed);
      topics.add(new AlterPartitionReassignmentsResponse.Topic(topic.name(), results));
    }
    manualAssignments.appendRecords(changes);
    return new AlterPartitionReassignmentsResponse(
        0, request.allowReplicationFactorChange(), ErrorCode.NONE.code(), null, topics);
  }

  private static void checkTarget(
      MetadataView image, Partition partition, int[] target, boolean allowsFactorChange) {
    ReplicaTargets.checkManualAssignment(image, target);
    int factor = partition.replicas().length - partition.removingReplicas().length;
    if (!allowsFactorChange && target.length != factor) {
      throw new ApiException(
          ErrorCode.INVALID_REPLICATION_FACTOR,
          "The request disallows changing the replication factor from %d to %d."
              .formatted(factor, target.length));
    }
  }
}
