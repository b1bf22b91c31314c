package io.towline.controller.topic;

import io.towline.config.Config;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.PluginAnswers;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.operation.RequestItems;
import io.towline.controller.partition.ReplicaExpansions;
import io.towline.controller.partition.ReplicaTargets;
import io.towline.metadata.Cluster;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.ConfigValidator;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.node.plugin.Policies;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.CreateTopicsResponseBuilder;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates topics. All of a request's topics commit in one batch. */
public final class CreateTopicsHandler
    implements RequestHandler<CreateTopicsRequest, CreateTopicsResponse> {

  private static final int USE_DEFAULT = -1;
  private static final int STRICT_QUOTA_VERSION = 6;

  /** Exceeds a broker's default session, and is half of clients' default request timeout. */
  private static final int MAX_BARRIER_WAIT_MS = 15_000;

  private final EffectiveConfigs configs;
  private final ConfigValidator validator;
  private final MutationQuotas quotas;
  private final Function<MetadataView, PlacementAdvice> adviser;
  private final NameReuseBarrier barrier;
  private final int defaultPartitionCount;
  private final Optional<Integer> defaultReplicationFactor;

  public CreateTopicsHandler(
      Config config,
      EffectiveConfigs configs,
      MutationQuotas quotas,
      NameReuseBarrier barrier,
      Function<MetadataView, PlacementAdvice> adviser) {
    this.barrier = barrier;
    this.configs = configs;
    validator = new ConfigValidator(config);
    this.quotas = quotas;
    this.adviser = adviser;
    defaultPartitionCount = config.get(TopicSettings.NUM_PARTITIONS);
    defaultReplicationFactor = config.find(TopicSettings.DEFAULT_REPLICATION_FACTOR);
  }

  @Override
  public Class<CreateTopicsRequest> getRequestType() {
    return CreateTopicsRequest.class;
  }

  @Override
  public Priority getPriority(CreateTopicsRequest request) {
    return Priority.forRecordCount(countPartitions(request) + request.topics().size());
  }

  @Override
  public int getTimeoutMs(CreateTopicsRequest request) {
    return request.timeoutMs();
  }

  @Override
  public int getThrottleTimeMs(CreateTopicsResponse response) {
    return response.throttleTimeMs();
  }

  @Override
  public boolean shouldDefer(
      CreateTopicsRequest request, RequestContext context, ChangeSet changes, long elapsedMs) {
    if (elapsedMs >= MAX_BARRIER_WAIT_MS
        || (request.timeoutMs() > 0 && elapsedMs >= request.timeoutMs())) {
      return false;
    }
    return findBlockers(request, changes).entrySet().stream()
        .anyMatch(entry ->
            entry.getValue().hasLease()
                && (context.caller().isAllowedOnCluster(AclOperation.CREATE)
                    || context
                        .caller()
                        .isAllowed(AclOperation.CREATE, ResourceType.TOPIC, entry.getKey())));
  }

  @Override
  public CreateTopicsResponse handle(
      CreateTopicsRequest request, RequestContext context, ChangeSet changes) {
    var partitions = new NewPartitions(changes, adviser.apply(changes.getImage()));
    MutationQuotas.Account account = quotas.openAccount(context, changes, STRICT_QUOTA_VERSION);
    // Resolving every key costs ten times as much as creating a small topic.
    var descriptions = new HashMap<Map<String, String>, List<CreateTopicsResponse.ConfigEntry>>();
    var results = new ArrayList<CreateTopicsResponse.Topic>();
    var permittedTopics = new ArrayList<CreateTopicsRequest.Topic>();
    for (List<CreateTopicsRequest.Topic> group :
        RequestItems.groupByKey(request.topics(), CreateTopicsRequest.Topic::name)) {
      CreateTopicsRequest.Topic topic = group.getFirst();
      try {
        RequestItems.checkUnique(group);
        if (topic.name().equals(MetadataPartition.TOPIC_NAME)) {
          throw new ApiException(
              ErrorCode.INVALID_REQUEST, "This name is reserved for the metadata log.");
        }
        context.requireClusterOrTopicAccess(AclOperation.CREATE, topic.name());
        permittedTopics.add(topic);
      } catch (ApiException e) {
        results.add(createError(topic.name(), e.error(), e.getMessage()));
      }
    }
    NewPartitions.checkRequestSize(permittedTopics.stream().mapToLong(this::countPartitions).sum());
    boolean isDefaultLimited =
        defaultReplicationFactor.isEmpty()
            && partitions.getDefaultReplicationFactor() < Cluster.SAFE_REPLICATION_FACTOR;
    Map<String, NameReuseBarrier.Blocker> blockers = findBlockers(request, changes);
    var expandableIds = new ArrayList<Uuid>();
    for (CreateTopicsRequest.Topic topic : permittedTopics) {
      try {
        checkNameReusable(topic.name(), blockers.get(topic.name()), request.timeoutMs());
        results.add(createTopic(topic, context, changes, partitions, account, descriptions));
        if (isDefaultLimited
            && topic.assignments().isEmpty()
            && topic.replicationFactor() == USE_DEFAULT
            && !TopicNames.isInternal(topic.name())) {
          expandableIds.add(results.getLast().topicId());
        }
      } catch (ApiException e) {
        results.add(createError(topic.name(), e.error(), e.getMessage()));
      }
    }
    ReplicaExpansions.addTopics(changes, expandableIds);
    if (request.validateOnly() || context.pluginAnswers().isIncomplete()) {
      changes.discardRecords();
    } else {
      partitions.getManualAssignments().appendRecords(changes);
    }
    return new CreateTopicsResponse(account.getThrottleTimeMs(), results);
  }

  /** Every check precedes the first record, since a failure must leave the other topics intact. */
  private CreateTopicsResponse.Topic createTopic(
      CreateTopicsRequest.Topic topic,
      RequestContext context,
      ChangeSet changes,
      NewPartitions partitions,
      MutationQuotas.Account account,
      Map<Map<String, String>, List<CreateTopicsResponse.ConfigEntry>> descriptions) {
    MetadataView image = changes.getImage();
    String name = topic.name();
    checkNameAvailable(image, name);
    Map<String, String> overrides = readOverrides(topic);
    validator.validateTopic(image, Map.of(), overrides);
    TieredTopics.validateChange(image, Map.of(), overrides, validator.supportsTieredTopics());
    PluginAnswers answers = context.pluginAnswers();
    if (!overrides.isEmpty()) {
      answers.checkPolicy(
          Policies.ConfigChange.class,
          () -> new Policies.ConfigChange(ConfigResource.ofTopic(name), new HashMap<>(overrides)));
    }
    List<int[]> assignments =
        topic.assignments().isEmpty()
            ? placeReplicas(topic, partitions)
            : readAssignments(topic, partitions);
    answers.checkPolicy(
        Policies.TopicCreation.class, () -> describeCreation(topic, assignments, overrides));
    if (answers.isIncomplete()) {
      // The request runs again, so this run must not spend the quota.
      throw new ApiException(ErrorCode.REQUEST_TIMED_OUT);
    }
    account.charge(assignments.size());

    Uuid topicId = Uuid.generate(changes.getRandom());
    // A stock node's snapshot can keep the configs of a deleted topic with this name.
    Map<String, String> orphanedConfigs = image.configs().get(ConfigResource.ofTopic(name));
    changes.append(new TopicRecord(name, topicId));
    orphanedConfigs.forEach(
        (key, _) -> changes.append(new ConfigRecord(ConfigResource.TOPIC, name, key, null)));
    // A new topic has no ELR, so a min.insync.replicas override needs no ClearElrRecord.
    overrides.forEach(
        (key, value) -> changes.append(new ConfigRecord(ConfigResource.TOPIC, name, key, value)));
    partitions.appendPartitions(topicId, 0, assignments, !topic.assignments().isEmpty());

    var result =
        new CreateTopicsResponseBuilder.Topic()
            .setName(name)
            .setTopicId(topicId)
            .setErrorMessage(null);
    if (!context.caller().isAllowed(AclOperation.DESCRIBE_CONFIGS, ResourceType.TOPIC, name)) {
      return result.setTopicConfigErrorCode(ErrorCode.TOPIC_AUTHORIZATION_FAILED.code()).build();
    }
    return result
        .setNumPartitions(assignments.size())
        .setReplicationFactor((short) assignments.getFirst().length)
        .setConfigs(descriptions.computeIfAbsent(overrides, _ -> describeConfigs(image, overrides)))
        .build();
  }

  private static Policies.TopicCreation describeCreation(
      CreateTopicsRequest.Topic topic, List<int[]> assignments, Map<String, String> overrides) {
    if (topic.assignments().isEmpty()) {
      return new Policies.TopicCreation(
          topic.name(), assignments.size(), (short) assignments.getFirst().length, null, overrides);
    }
    var replicas = new HashMap<Integer, List<Integer>>();
    assignments.forEach(
        brokerIds -> replicas.put(replicas.size(), IntStream.of(brokerIds).boxed().toList()));
    return new Policies.TopicCreation(topic.name(), null, null, replicas, overrides);
  }

  private List<CreateTopicsResponse.ConfigEntry> describeConfigs(
      MetadataView image, Map<String, String> overrides) {
    return configs.describe(image, TopicConfigs.KEYS, overrides).stream()
        .map(entry ->
            new CreateTopicsResponse.ConfigEntry(
                entry.name(), entry.value(), false, entry.source().code(), false))
        .toList();
  }

  private Map<String, NameReuseBarrier.Blocker> findBlockers(
      CreateTopicsRequest request, ChangeSet changes) {
    return request.validateOnly()
        ? Map.of()
        : barrier.findBlockers(
            changes, request.topics().stream().map(CreateTopicsRequest.Topic::name));
  }

  private static void checkNameReusable(
      String name, NameReuseBarrier.@Nullable Blocker blocker, int timeoutMs) {
    if (blocker != null) {
      // Without a timeout, the protocol defines REQUEST_TIMED_OUT as a creation in progress.
      throw new ApiException(
          timeoutMs > 0 ? ErrorCode.REQUEST_TIMED_OUT : ErrorCode.REPLICA_NOT_AVAILABLE,
          "Topic '%s' was not created: brokers %s may still serve the deleted topic of that name. Retry once one of them has current metadata, or stop one and unregister it with kafka-cluster.sh unregister."
              .formatted(name, blocker.brokerIds()));
    }
  }

  private static void checkNameAvailable(MetadataView image, String name) {
    if (image.getTopic(name) != null) {
      throw new ApiException(
          ErrorCode.TOPIC_ALREADY_EXISTS, "Topic '%s' already exists.".formatted(name));
    }
    TopicNames.validate(name);
    String collidingName = image.findCollidingTopicName(name);
    if (collidingName != null) {
      throw new ApiException(
          ErrorCode.INVALID_TOPIC_EXCEPTION,
          "Topic '%s' collides with topic '%s': metric names do not distinguish '.' from '_'."
              .formatted(name, collidingName));
    }
  }

  private List<int[]> placeReplicas(CreateTopicsRequest.Topic topic, NewPartitions partitions) {
    int factor =
        topic.replicationFactor() == USE_DEFAULT
            ? defaultReplicationFactor.orElseGet(partitions::getDefaultReplicationFactor)
            : topic.replicationFactor();
    if (factor < 1) {
      throw new ApiException(
          ErrorCode.INVALID_REPLICATION_FACTOR,
          "The replication factor is %d; expected a positive number, or -1 with a positive default.replication.factor."
              .formatted(factor));
    }
    if (topic.numPartitions() < 1 && topic.numPartitions() != USE_DEFAULT) {
      throw new ApiException(
          ErrorCode.INVALID_PARTITIONS,
          "The partition count is %d; expected a positive number, or -1 for the default."
              .formatted(topic.numPartitions()));
    }
    return partitions.placeReplicas(countPartitions(topic), factor);
  }

  private static List<int[]> readAssignments(
      CreateTopicsRequest.Topic topic, NewPartitions partitions) {
    if (topic.replicationFactor() != USE_DEFAULT || topic.numPartitions() != USE_DEFAULT) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "With a manual assignment, the partition count and the replication factor must be -1.");
    }
    var assignments = new ArrayList<int[]>();
    for (CreateTopicsRequest.Assignment assignment :
        topic.assignments().stream()
            .sorted(Comparator.comparingInt(CreateTopicsRequest.Assignment::partitionIndex))
            .toList()) {
      if (assignment.partitionIndex() != assignments.size()) {
        throw ReplicaTargets.createError(
            "must list each partition from 0 to %d once".formatted(topic.assignments().size() - 1));
      }
      assignments.add(assignment.brokerIds());
    }
    partitions.checkManualAssignments(assignments, assignments.getFirst().length);
    return assignments;
  }

  private static Map<String, String> readOverrides(CreateTopicsRequest.Topic topic) {
    var overrides = new LinkedHashMap<String, String>();
    for (CreateTopicsRequest.ConfigEntry entry : topic.configs()) {
      if (entry.value() == null) {
        throw new ApiException(
            ErrorCode.INVALID_CONFIG,
            "Topic config %.300s has a null value.".formatted(entry.name()));
      }
      overrides.put(entry.name(), entry.value());
    }
    return overrides;
  }

  private long countPartitions(CreateTopicsRequest request) {
    return request.topics().stream().mapToLong(this::countPartitions).sum();
  }

  private int countPartitions(CreateTopicsRequest.Topic topic) {
    if (!topic.assignments().isEmpty()) {
      return topic.assignments().size();
    }
    return topic.numPartitions() == USE_DEFAULT
        ? defaultPartitionCount
        : Math.max(0, topic.numPartitions());
  }

  private static CreateTopicsResponse.Topic createError(
      String name, ErrorCode error, @Nullable String message) {
    return new CreateTopicsResponseBuilder.Topic()
        .setName(name)
        .setErrorCode(error.code())
        .setErrorMessage(message)
        .build();
  }
}
