package io.towline.controller.partition;

import io.towline.controller.election.Election;
import io.towline.controller.election.PartitionEvent;
import io.towline.controller.election.ReplicaLists;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsResponse;
import java.util.ArrayList;
import java.util.Arrays;

/** Starts, changes and cancels partition reassignments. */
public final class AlterReassignmentsHandler
    implements RequestHandler<
        AlterPartitionReassignmentsRequest, AlterPartitionReassignmentsResponse> {
  private final ElectionRules rules;
  private final AutomaticMinIsr automaticMinIsr;

  public AlterReassignmentsHandler(ElectionRules rules, AutomaticMinIsr automaticMinIsr) {
    this.automaticMinIsr = automaticMinIsr;
    this.rules = rules;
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
            cancelReassignment(changes, entry);
          } else {
            if (isExpansion) {
              ReplicaExpansions.validateExpansion(changes.getImage(), entry, partition.replicas());
            }
            startReassignment(
                changes, entry, partition.replicas(), request.allowReplicationFactorChange());
            automaticMinIsr.handleReassignment(changes, topic.name(), partition.replicas());
            if (!isExpansion) {
              ReplicaExpansions.recordReassignment(changes, entry.topic(), partition.replicas());
            }
          }

          if (!isExpansion
              && ReplicaExpansions.endsExpansion(changes.getImage(), partition.replicas())) {
            isFixed = true;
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
      ReplicaExpansions.reviewTopic(changes, topic.name(), isFixed);
      topics.add(new AlterPartitionReassignmentsResponse.Topic(topic.name(), results));
    }
    return new AlterPartitionReassignmentsResponse(
        0, request.allowReplicationFactorChange(), ErrorCode.NONE.code(), null, topics);
  }

  private void startReassignment(
      ChangeSet changes, PartitionEntry entry, int[] target, boolean allowsFactorChange) {
    Partition partition = entry.partition();
    ReplicaTargets.checkManualAssignment(changes.getImage(), target);
    int factor = partition.replicas().length - partition.removingReplicas().length;
    if (!allowsFactorChange && target.length != factor) {
      throw new ApiException(
          ErrorCode.INVALID_REPLICATION_FACTOR,
          "The request disallows changing the replication factor from %d to %d."
              .formatted(factor, target.length));
    }
    // A replica that an earlier reassignment is still adding remains one to wait for.
    int[] established = ReplicaLists.subtract(partition.replicas(), partition.addingReplicas());
    int[] adding = ReplicaLists.sort(ReplicaLists.subtract(target, established));
    int[] retained = partition.replicas();
    if (hasCopiesWithoutAdditions(changes.getImage(), entry)) {
      // An abandoned addition would otherwise count as established, and raise the minimum ISR's
      // cap.
      retained = ReplicaLists.union(established, partition.isr());
    }
    int[] removing = ReplicaLists.sort(ReplicaLists.subtract(retained, target));
    PartitionWriter.applyEvent(
        rules,
        changes,
        entry,
        new PartitionEvent.Assign(
            ReplicaLists.union(target, removing),
            adding,
            removing,
            partition.isr(),
            Election.CLEAN));
  }

  private void cancelReassignment(ChangeSet changes, PartitionEntry entry) {
    Partition partition = entry.partition();
    if (!partition.isReassigning()) {
      throw new ApiException(ErrorCode.NO_REASSIGNMENT_IN_PROGRESS);
    }
    if (awaitsOnlyHandover(partition)) {
      // Otherwise a repeated cancellation would revert the first one and keep the added leader.
      throw new ApiException(
          ErrorCode.NO_REASSIGNMENT_IN_PROGRESS,
          "The target replicas are in sync, and leader %d is completing the reassignment."
              .formatted(partition.leader()));
    }
    int[] replicas = ReplicaLists.subtract(partition.replicas(), partition.addingReplicas());
    int[] isr = ReplicaLists.subtract(partition.isr(), partition.addingReplicas());
    if (isr.length == 0) {
      if (replicas.length == 0 || !rules.allowsUncleanElection(changes.getImage(), entry.topic())) {
        throw ReplicaTargets.createError(
            "cannot be reverted without an unclean leader election: no original replica is in the ISR");
      }
      isr = new int[] {replicas[0]};
    } else if (!hasCopiesWithoutAdditions(changes.getImage(), entry)
        && !rules.allowsUncleanElection(changes.getImage(), entry.topic())) {
      throw ReplicaTargets.createError(
          "cannot be reverted while fewer than min.insync.replicas of the original replicas %s are in sync, because that could delete a needed copy. Reassign to them instead, which completes once they have caught up"
              .formatted(Arrays.toString(replicas)));
    }
    Broker leader = changes.getImage().getBroker(partition.leader());
    if (leader != null
        && BrokerIds.contains(partition.addingReplicas(), leader.id())
        && PeerCapabilities.supportsHandover(leader)) {
      // A leader hands over its acks=1 records only to a target that is in sync.
      if (BrokerIds.containsAll(partition.isr(), replicas)) {
        // A stock controller never completes while a replica is both adding and removing.
        int[] leaderIds = {leader.id()};
        PartitionWriter.applyEvent(
            rules,
            changes,
            entry,
            new PartitionEvent.Assign(
                ReplicaLists.union(replicas, leaderIds),
                BrokerIds.NONE,
                leaderIds,
                ReplicaLists.union(isr, leaderIds),
                Election.CLEAN));
        return;
      }
      if (!rules.allowsUncleanElection(changes.getImage(), entry.topic())) {
        throw ReplicaTargets.createError(
            "cannot be reverted while the added replica %d leads and one of the original replicas %s is out of sync, because that could delete acks=1 records. Reassign to them instead, or to those in sync"
                .formatted(leader.id(), Arrays.toString(replicas)));
      }
    }
    PartitionWriter.applyEvent(
        rules,
        changes,
        entry,
        new PartitionEvent.Assign(
            replicas, BrokerIds.NONE, BrokerIds.NONE, isr, Election.CONFIGURED));
  }

  /** Returns whether only the leader's removal remains, which stock would have completed. */
  private static boolean awaitsOnlyHandover(Partition partition) {
    int[] removing = partition.removingReplicas();
    return partition.addingReplicas().length == 0
        && Arrays.equals(removing, new int[] {partition.leader()})
        && Partition.isTargetInSync(partition.replicas(), removing, partition.isr());
  }

  /**
   * Returns whether deleting the adding replicas leaves each committed record its minimum of
   * copies.
   */
  private boolean hasCopiesWithoutAdditions(MetadataView image, PartitionEntry entry) {
    Partition partition = entry.partition();
    int[] adding = partition.addingReplicas();
    int[] completeIds =
        ReplicaLists.filter(
            ReplicaLists.union(partition.isr(), partition.elr()), partition::hasReplica);
    return adding.length == 0
        || ReplicaLists.subtract(completeIds, adding).length
            >= Partition.capMinIsr(
                rules.getMinIsr(image, entry.topic()), partition.replicas(), adding);
  }
}
