package io.towline.plugins.authorization;

import static io.towline.protocol.acl.AclOperation.ALTER_CONFIGS;
import static io.towline.protocol.acl.AclOperation.CREATE;
import static io.towline.protocol.acl.AclOperation.DELETE;
import static io.towline.protocol.acl.AclOperation.DESCRIBE;
import static io.towline.protocol.acl.AclOperation.DESCRIBE_CONFIGS;
import static io.towline.protocol.acl.AclOperation.IDEMPOTENT_WRITE;
import static io.towline.protocol.acl.AclOperation.READ;
import static io.towline.protocol.acl.AclOperation.WRITE;
import static io.towline.protocol.acl.ResourceType.GROUP;
import static io.towline.protocol.acl.ResourceType.TOPIC;
import static io.towline.protocol.acl.ResourceType.TRANSACTIONAL_ID;
import static java.util.Objects.requireNonNullElse;

import io.netty.util.AttributeKey;
import io.towline.config.NodeSettings;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.Exchange;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlteredResource;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetDeleteRequest;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DeleteShareGroupOffsetsRequest;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.StateMessages;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequest;
import io.towline.protocol.message.streams.Topology;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checks that a request's handler will make, as far as the request and the metadata show them.
 * It must be complete for a request that has an effect after one permission and then needs another.
 * Any other handler may run again with the decisions that it lacked.
 */
final class ExpectedChecks {
  private static final AttributeKey<SessionTopics> SESSION_TOPICS =
      AttributeKey.valueOf(ExpectedChecks.class, "topics");
  private static final int FIRST_BROKER_ADDITION_VERSION = 4;
  static final Set<ApiKey> NODE_APIS =
      EnumSet.of(
          ApiKey.ENVELOPE,
          ApiKey.FETCH_SNAPSHOT,
          ApiKey.VOTE,
          ApiKey.BEGIN_QUORUM_EPOCH,
          ApiKey.END_QUORUM_EPOCH,
          ApiKey.UPDATE_RAFT_VOTER,
          ApiKey.BROKER_REGISTRATION,
          ApiKey.BROKER_HEARTBEAT,
          ApiKey.CONTROLLER_REGISTRATION,
          ApiKey.ALTER_PARTITION,
          ApiKey.ASSIGN_REPLICAS_TO_DIRS,
          ApiKey.ALLOCATE_PRODUCER_IDS);

  private final MetadataImage image;
  private final Map<Check, Boolean> checks = new LinkedHashMap<>();

  private ExpectedChecks(MetadataImage image) {
    this.image = image;
  }

  /** Returns the checks, each with whether its denial should be logged. Call it from a handler. */
  static Map<Check, Boolean> listChecks(
      Exchange<?, ?> exchange, NodeSettings.Role role, MetadataImage image) {
    var expected = new ExpectedChecks(image);
    if (NODE_APIS.contains(exchange.api())
        || (role == NodeSettings.Role.CONTROLLER && isFromQuorumReader(exchange))) {
      expected.checks.put(Check.CLUSTER_ACTION, true);
    } else if (role == NodeSettings.Role.CONTROLLER) {
      expected.addControllerChecks(exchange.request());
    } else {
      expected.addBrokerChecks(exchange);
    }
    return expected.checks;
  }

  /** Whether a node reads the metadata log or its high watermark. */
  private static boolean isFromQuorumReader(Exchange<?, ?> exchange) {
    return exchange.api() == ApiKey.FETCH
        || (exchange.api() == ApiKey.DESCRIBE_QUORUM
            && !exchange.isForwarded()
            && ClientIds.isQuery(exchange.clientId()));
  }

  private void addControllerChecks(Request<?> request) {
    switch (request) {
      case CreateTopicsRequest creation -> {
        checks.put(Check.onCluster(CREATE), false);
        creation
            .topics()
            .forEach(topic -> {
              // The permission on the cluster may make this one needless.
              checks.put(new Check(CREATE, TOPIC, topic.name()), false);
              checks.put(new Check(DESCRIBE_CONFIGS, TOPIC, topic.name()), false);
            });
      }
      case DeleteTopicsRequest deletion -> {
        checks.put(Check.onCluster(DELETE), false);
        deletion.listReferences().stream()
            .map(topic -> resolveName(topic.name(), topic.topicId()))
            .filter(Objects::nonNull)
            .forEach(name -> {
              checks.put(new Check(DESCRIBE, TOPIC, name), false);
              checks.put(new Check(DELETE, TOPIC, name), false);
            });
      }
      default -> {}
    }
  }

  private void addBrokerChecks(Exchange<?, ?> exchange) {
    switch (exchange.request()) {
      case ProduceRequest produce -> {
        addCheck(WRITE, TRANSACTIONAL_ID, produce.transactionalId());
        produce
            .topicData()
            .forEach(topic -> addCheck(WRITE, TOPIC, resolveName(topic.name(), topic.topicId())));
      }
      case FetchRequest fetch -> addFetchChecks(fetch, exchange);
      case ListOffsetsRequest lookup when lookup.replicaId() < 0 ->
          lookup.topics().forEach(topic -> addCheck(DESCRIBE, TOPIC, topic.name()));
      // Without this decision, a peer's listing would count as a client's and query the peers
      // again.
      case ListGroupsRequest _, ListTransactionsRequest _ ->
          checks.put(Check.CLUSTER_ACTION, false);
      case ListOffsetsRequest _, OffsetForLeaderEpochRequest _ ->
          checks.put(Check.CLUSTER_ACTION, false);
      case MetadataRequest metadata when metadata.topics() != null ->
          metadata
              .topics()
              .forEach(
                  topic -> addCheck(DESCRIBE, TOPIC, resolveName(topic.name(), topic.topicId())));
      case OffsetCommitRequest commit -> {
        addCheck(READ, GROUP, commit.groupId());
        commit
            .topics()
            .forEach(topic -> addCheck(READ, TOPIC, resolveName(topic.name(), topic.topicId())));
      }
      case TxnOffsetCommitRequest commit -> {
        addCheck(WRITE, TRANSACTIONAL_ID, commit.transactionalId());
        addCheck(READ, GROUP, commit.groupId());
        commit
            .topics()
            .forEach(topic -> addCheck(READ, TOPIC, resolveName(topic.name(), topic.topicId())));
      }
      case OffsetDeleteRequest deletion -> {
        addCheck(DELETE, GROUP, deletion.groupId());
        deletion.topics().forEach(topic -> addCheck(READ, TOPIC, topic.name()));
      }
      case ConsumerGroupHeartbeatRequest heartbeat ->
          addMemberChecks(heartbeat.groupId(), heartbeat.subscribedTopicNames());
      case ShareGroupHeartbeatRequest heartbeat ->
          addMemberChecks(heartbeat.groupId(), heartbeat.subscribedTopicNames());
      case StreamsGroupHeartbeatRequest heartbeat ->
          addStreamsChecks(heartbeat.groupId(), heartbeat.topology());
      case ShareFetchRequest fetch -> addShareChecks(fetch.groupId(), fetch.topics(), exchange);
      case ShareAcknowledgeRequest acknowledgement ->
          addShareChecks(acknowledgement.groupId(), acknowledgement.topics(), exchange);
      case AlterShareGroupOffsetsRequest reset -> {
        addCheck(READ, GROUP, reset.groupId());
        reset.topics().forEach(topic -> addCheck(READ, TOPIC, topic.topicName()));
      }
      case DeleteShareGroupOffsetsRequest deletion -> {
        addCheck(DELETE, GROUP, deletion.groupId());
        deletion.topics().forEach(topic -> addCheck(READ, TOPIC, topic.topicName()));
      }
      case InitProducerIdRequest initialization when initialization.transactionalId() == null -> {
        checks.put(new Check(WRITE, TOPIC, null), false);
        checks.put(Check.onCluster(IDEMPOTENT_WRITE), false);
      }
      case AddPartitionsToTxnRequest addition
          when addition.transactions().isEmpty()
              && exchange.version() < FIRST_BROKER_ADDITION_VERSION -> {
        addCheck(WRITE, TRANSACTIONAL_ID, addition.v3AndBelowTransactionalId());
        addition.v3AndBelowTopics().forEach(topic -> addCheck(WRITE, TOPIC, topic.name()));
      }
      case AddPartitionsToTxnRequest _, WriteTxnMarkersRequest _, StateMessages.GroupEntries<?> _ ->
          checks.put(Check.CLUSTER_ACTION, false);
      case AddOffsetsToTxnRequest addition -> {
        addCheck(WRITE, TRANSACTIONAL_ID, addition.transactionalId());
        addCheck(READ, GROUP, addition.groupId());
      }
      case AlterConfigsRequest change -> addConfigChecks(change.resources());
      case IncrementalAlterConfigsRequest change -> addConfigChecks(change.resources());
      default -> {}
    }
  }

  private void addMemberChecks(String groupId, @Nullable List<String> topicNames) {
    addCheck(READ, GROUP, groupId);
    requireNonNullElse(topicNames, List.<String>of())
        .forEach(name -> addCheck(DESCRIBE, TOPIC, name));
  }

  /** A member that joins creates the internal topics that are missing. */
  private void addStreamsChecks(String groupId, @Nullable Topology topology) {
    addMemberChecks(groupId, topology == null ? null : List.copyOf(topology.listTopicNames()));
    if (topology != null) {
      checks.put(Check.onCluster(CREATE), false);
      topology.subtopologies().stream()
          .flatMap(part ->
              Stream.concat(
                  part.stateChangelogTopics().stream(), part.repartitionSourceTopics().stream()))
          .forEach(topic -> checks.put(new Check(CREATE, TOPIC, topic.name()), false));
    }
  }

  /** A share session reads the topics of its connection's earlier requests too. */
  private void addShareChecks(
      @Nullable String groupId, List<AcknowledgedTopic> topics, Exchange<?, ?> exchange) {
    addCheck(READ, GROUP, groupId);
    exchange
        .connection()
        .getOrCreateAttribute(SESSION_TOPICS, SessionTopics::new)
        .addShareTopics(topics, exchange.memory())
        .forEach(topicId -> addCheck(READ, TOPIC, resolveName(null, topicId)));
  }

  /** A broker checks its own resources, and forwards the others whatever the decision. */
  private void addConfigChecks(List<? extends AlteredResource> resources) {
    if (resources.stream()
        .anyMatch(resource ->
            resource.resourceType() == ConfigResource.BROKER
                || resource.resourceType() == ConfigResource.BROKER_LOGGER)) {
      checks.put(Check.onCluster(ALTER_CONFIGS), true);
    }
  }

  private void addFetchChecks(FetchRequest fetch, Exchange<?, ?> exchange) {
    if (fetch.getSenderId() != -1) {
      checks.put(Check.CLUSTER_ACTION, fetch.getSenderId() >= 0);
    }
    if (fetch.getSenderId() >= 0) {
      return;
    }
    exchange
        .connection()
        .getOrCreateAttribute(SESSION_TOPICS, SessionTopics::new)
        .addFetchTopics(fetch, image, exchange.memory())
        .forEach(name -> addCheck(READ, TOPIC, name));
  }

  private @Nullable String resolveName(@Nullable String name, Uuid topicId) {
    if (topicId.equals(Uuid.ZERO)) {
      return name;
    }
    Topic topic = image.getTopic(topicId);
    return topic == null ? null : topic.name();
  }

  private void addCheck(AclOperation operation, ResourceType type, @Nullable String name) {
    if (name != null) {
      checks.put(new Check(operation, type, name), true);
    }
  }
}
