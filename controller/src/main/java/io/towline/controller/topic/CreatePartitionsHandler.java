package io.towline.controller.topic;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.operation.RequestItems;
import io.towline.controller.partition.ReplicaTargets;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreatePartitionsResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Adds partitions to existing topics. */
public final class CreatePartitionsHandler
    implements RequestHandler<CreatePartitionsRequest, CreatePartitionsResponse> {
  private static final int STRICT_QUOTA_VERSION = 3;

  private final MutationQuotas quotas;
  private final Function<MetadataView, PlacementAdvice> adviser;

  public CreatePartitionsHandler(
      MutationQuotas quotas, Function<MetadataView, PlacementAdvice> adviser) {
    this.quotas = quotas;
    this.adviser = adviser;
  }

  @Override
  public Class<CreatePartitionsRequest> getRequestType() {
    return CreatePartitionsRequest.class;
  }

  /** The totals are an upper bound of the added partitions, which only the image tells. */
  @Override
  public Priority getPriority(CreatePartitionsRequest request) {
    return Priority.forRecordCount(
        request.topics().stream().mapToLong(topic -> Math.max(0, topic.count())).sum());
  }

  @Override
  public int getTimeoutMs(CreatePartitionsRequest request) {
    return request.timeoutMs();
  }

  @Override
  public int getThrottleTimeMs(CreatePartitionsResponse response) {
    return response.throttleTimeMs();
  }

  @Override
  public CreatePartitionsResponse handle(
      CreatePartitionsRequest request, RequestContext context, ChangeSet changes) {
    var partitions = new NewPartitions(changes, adviser.apply(changes.getImage()));
    MutationQuotas.Account account = quotas.openAccount(context, changes, STRICT_QUOTA_VERSION);
    var results = new ArrayList<CreatePartitionsResponse.Topic>();
    var permittedGrowths = new ArrayList<CreatePartitionsRequest.Topic>();
    for (List<CreatePartitionsRequest.Topic> group :
        RequestItems.groupByKey(request.topics(), CreatePartitionsRequest.Topic::name)) {
      CreatePartitionsRequest.Topic growth = group.getFirst();
      try {
        RequestItems.checkUnique(group);
        if (!context.caller().authorize(AclOperation.ALTER, ResourceType.TOPIC, growth.name())) {
          throw new ApiException(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
        }
        permittedGrowths.add(growth);
      } catch (ApiException e) {
        results.add(
            new CreatePartitionsResponse.Topic(growth.name(), e.error().code(), e.getMessage()));
      }
    }
    NewPartitions.checkRequestSize(
        permittedGrowths.stream()
            .mapToLong(growth -> countAddedPartitions(changes.getImage(), growth))
            .sum());
    for (CreatePartitionsRequest.Topic growth : permittedGrowths) {
      try {
        Topic topic = Lookups.requireTopic(changes.getImage(), growth.name());
        List<int[]> assignments = assignReplicas(changes.getImage(), topic, growth, partitions);
        account.charge(assignments.size());
        partitions.appendPartitions(
            topic.id(), topic.partitionCount(), assignments, growth.assignments() != null);
        results.add(new CreatePartitionsResponse.Topic(growth.name(), ErrorCode.NONE.code(), null));
      } catch (ApiException e) {
        results.add(
            new CreatePartitionsResponse.Topic(growth.name(), e.error().code(), e.getMessage()));
      }
    }
    if (request.validateOnly()) {
      changes.discardRecords();
    } else {
      partitions.getManualAssignments().appendRecords(changes);
    }
    return new CreatePartitionsResponse(account.getThrottleTimeMs(), results);
  }

  private static List<int[]> assignReplicas(
      MetadataView image,
      Topic topic,
      CreatePartitionsRequest.Topic growth,
      NewPartitions partitions) {
    if (growth.count() <= topic.partitionCount()) {
      throw new ApiException(
          ErrorCode.INVALID_PARTITIONS,
          "Topic %s already has %d partition(s), so %d is no increase."
              .formatted(topic.name(), topic.partitionCount(), growth.count()));
    }
    int addedCount = growth.count() - topic.partitionCount();
    Partition first = topic.requirePartition(0);
    // During an operator's reassignment this counts both sets of replicas, as clients and stock do.
    int[] moveTarget =
        first.isReassigning() ? BalanceStore.findMoveTarget(image, topic.id(), 0) : null;
    boolean isBalancerMove =
        moveTarget != null
            && (growth.assignments() == null
                || growth.assignments().stream()
                    .noneMatch(
                        assignment -> assignment.brokerIds().length == first.replicas().length));
    int factor = (moveTarget != null && isBalancerMove ? moveTarget : first.replicas()).length;
    if (growth.assignments() == null) {
      return partitions.placeReplicas(addedCount, factor);
    }
    if (growth.assignments().size() != addedCount) {
      throw ReplicaTargets.createError(
          "lists %d partition(s), but %d are added"
              .formatted(growth.assignments().size(), addedCount));
    }
    List<int[]> assignments =
        growth.assignments().stream().map(CreatePartitionsRequest.Assignment::brokerIds).toList();
    partitions.checkManualAssignments(assignments, factor);
    return assignments;
  }

  private static long countAddedPartitions(
      MetadataView image, CreatePartitionsRequest.Topic growth) {
    Topic topic = image.getTopic(growth.name());
    return topic == null ? 0 : Math.max(0, (long) growth.count() - topic.partitionCount());
  }
}
