package io.towline.controller.topic;

import io.towline.config.Config;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.operation.RequestItems;
import io.towline.controller.partition.ReplicaExpansions;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsResponse;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes topics by name or id, without telling a caller about topics that it may not describe. */
public final class DeleteTopicsHandler
    implements RequestHandler<DeleteTopicsRequest, DeleteTopicsResponse> {
  private static final int DISABLED_ERROR_VERSION = 3;
  private static final int STRICT_QUOTA_VERSION = 5;

  private final MutationQuotas quotas;
  private final NameReuseBarrier barrier;
  private final boolean isEnabled;

  public DeleteTopicsHandler(Config config, MutationQuotas quotas, NameReuseBarrier barrier) {
    this.barrier = barrier;
    this.quotas = quotas;
    isEnabled = config.get(TopicSettings.DELETE_TOPIC_ENABLE);
  }

  @Override
  public Class<DeleteTopicsRequest> getRequestType() {
    return DeleteTopicsRequest.class;
  }

  @Override
  public Priority getPriority(DeleteTopicsRequest request) {
    return Priority.forRecordCount((long) request.topics().size() + request.topicNames().size());
  }

  @Override
  public int getTimeoutMs(DeleteTopicsRequest request) {
    return request.timeoutMs();
  }

  @Override
  public int getThrottleTimeMs(DeleteTopicsResponse response) {
    return response.throttleTimeMs();
  }

  @Override
  public DeleteTopicsResponse handle(
      DeleteTopicsRequest request, RequestContext context, ChangeSet changes) {
    if (!isEnabled) {
      throw new ApiException(
          context.version() < DISABLED_ERROR_VERSION
              ? ErrorCode.INVALID_REQUEST
              : ErrorCode.TOPIC_DELETION_DISABLED,
          "Topic deletion is disabled by delete.topic.enable.");
    }
    MutationQuotas.Account account = quotas.openAccount(context, changes, STRICT_QUOTA_VERSION);
    List<DeleteTopicsRequest.Topic> references = request.listReferences();
    var referencedIds = new HashSet<Uuid>();
    references.stream()
        .filter(reference -> reference.name() == null)
        .forEach(reference -> referencedIds.add(reference.topicId()));
    var results = new ArrayList<DeleteTopicsResponse.Topic>();
    var permittedTopics = new LinkedHashMap<Uuid, Topic>();
    var ambiguousIds = new HashSet<Uuid>();
    for (List<DeleteTopicsRequest.Topic> group :
        RequestItems.groupByKey(references, reference -> reference)) {
      DeleteTopicsRequest.Topic reference = group.getFirst();
      try {
        RequestItems.checkUnique(group);
        Topic topic = findDeletableTopic(reference, context, changes.getImage());
        permittedTopics.put(topic.id(), topic);
        if (reference.name() != null && referencedIds.contains(topic.id())) {
          ambiguousIds.add(topic.id());
        }
      } catch (ApiException e) {
        results.add(
            new DeleteTopicsResponse.Topic(
                group.size() > 1
                    ? reference.name()
                    : getVisibleName(reference, context, changes.getImage()),
                reference.topicId(),
                e.error().code(),
                e.getMessage()));
      }
    }
    for (Topic topic : permittedTopics.values()) {
      try {
        if (ambiguousIds.contains(topic.id())) {
          throw new ApiException(
              ErrorCode.INVALID_REQUEST, "The request lists this topic by both name and id.");
        }
        account.charge(topic.partitionCount());
        changes.recordVisits(topic.partitionCount());
        barrier.appendTombstone(changes, topic);
        changes.append(new RemoveTopicRecord(topic.id()));
        ReplicaExpansions.removeTopic(changes, topic);
        if (BalanceStore.hasManualPartitions(changes.getImage(), topic.id())) {
          changes.append(BalanceStore.createManualRemoval(topic.id()));
        }
        results.add(
            new DeleteTopicsResponse.Topic(topic.name(), topic.id(), ErrorCode.NONE.code(), null));
      } catch (ApiException e) {
        results.add(
            new DeleteTopicsResponse.Topic(
                topic.name(), topic.id(), e.error().code(), e.getMessage()));
      }
    }
    if (changes.getRecordCount() > ChangeSet.MAX_ATOMIC_RECORD_COUNT
        && permittedTopics.size() <= ChangeSet.MAX_ATOMIC_RECORD_COUNT) {
      // Stock accepts this request, for which it needs only one record per topic.
      changes.allowSplit();
    }
    return new DeleteTopicsResponse(account.getThrottleTimeMs(), results);
  }

  private static Topic findDeletableTopic(
      DeleteTopicsRequest.Topic reference, RequestContext context, MetadataView image) {
    String name = reference.name();
    if ((name == null) == reference.topicId().equals(Uuid.ZERO)) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "Give either the topic's name or its id.");
    }
    if (name != null && !canDescribe(context, name)) {
      throw new ApiException(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    }
    Topic topic =
        name == null ? image.getTopic(reference.topicId()) : Lookups.requireTopic(image, name);
    if (topic == null) {
      throw new ApiException(ErrorCode.UNKNOWN_TOPIC_ID);
    }
    context.requireClusterOrTopicAccess(AclOperation.DELETE, topic.name());
    return topic;
  }

  private static @Nullable String getVisibleName(
      DeleteTopicsRequest.Topic reference, RequestContext context, MetadataView image) {
    Topic topic = reference.name() == null ? image.getTopic(reference.topicId()) : null;
    return topic != null && canDescribe(context, topic.name()) ? topic.name() : reference.name();
  }

  private static boolean canDescribe(RequestContext context, String topicName) {
    return context.caller().isAllowedOnCluster(AclOperation.DELETE)
        || context.caller().authorize(AclOperation.DESCRIBE, ResourceType.TOPIC, topicName);
  }
}
