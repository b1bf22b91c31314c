package io.towline.broker;

import static io.towline.protocol.acl.AclOperation.READ;
import static io.towline.protocol.acl.AclOperation.WRITE;
import static io.towline.protocol.acl.ResourceType.GROUP;
import static io.towline.protocol.acl.ResourceType.TOPIC;
import static io.towline.protocol.acl.ResourceType.TRANSACTIONAL_ID;

import io.towline.broker.client.ClientRecognition;
import io.towline.broker.partition.LocalBroker;
import io.towline.metadata.TopicNames;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view of a registry that renews the broker's {@link SuspicionExemption} at each authorized
 * request of a client that fails when a leadership moves: a kafkajs producer, or kafka-python with
 * transactional offsets.
 */
final class ExemptionRecorder implements ApiRegistry {
  /** The latest InitProducerId of kafkajs and kafka-python. Sarama sends the next one. */
  private static final int MAX_INIT_VERSION = 1;

  private static final List<String> COORDINATOR_TOPICS =
      List.of(TopicNames.TRANSACTION_STATE, TopicNames.CONSUMER_OFFSETS);

  private final ApiRegistry registry;
  private final LocalBroker broker;

  ExemptionRecorder(ApiRegistry registry, LocalBroker broker) {
    this.registry = registry;
    this.broker = broker;
  }

  @Override
  public <Q extends Request<R>, R extends Response> void register(
      Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
    registry.register(
        requestType,
        exchange -> {
          if (needsExemption(exchange)) {
            broker
                .getLease()
                .renewExemption(
                    listAffectedTopics(exchange.request()), broker.getScheduler().getNowMs());
          }
          handler.accept(exchange);
        });
  }

  static boolean needsExemption(Exchange<?, ?> exchange) {
    return failsAtLeadershipMove(exchange) && isAuthorized(exchange);
  }

  /** Returns the topics in which a change of the leader can harm the sender of {@code request}. */
  private static List<String> listAffectedTopics(Request<?> request) {
    return switch (request) {
      case ProduceRequest produce ->
          produce.topicData().stream().map(ProduceRequest.Topic::name).toList();
      case AddPartitionsToTxnRequest addition ->
          Stream.concat(
                  COORDINATOR_TOPICS.stream(),
                  addition.v3AndBelowTopics().stream().map(AddPartitionsToTxnRequest.Topic::name))
              .toList();
      default -> COORDINATOR_TOPICS;
    };
  }

  /** The handler logs a denial. */
  private static boolean isAuthorized(Exchange<?, ?> exchange) {
    Caller caller = exchange.caller();
    Predicate<@Nullable String> mayUseId =
        id -> id != null && caller.isAllowed(WRITE, TRANSACTIONAL_ID, id);
    return switch (exchange.request()) {
      case ProduceRequest produce ->
          (produce.transactionalId() == null || mayUseId.test(produce.transactionalId()))
              && produce.topicData().stream()
                  // Those clients identify topics by name.
                  .filter(topic -> topic.topicId().equals(Uuid.ZERO))
                  .anyMatch(topic -> caller.isAllowed(WRITE, TOPIC, topic.name()));
      case InitProducerIdRequest initialization -> mayUseId.test(initialization.transactionalId());
      case AddPartitionsToTxnRequest addition ->
          mayUseId.test(addition.v3AndBelowTransactionalId())
              && addition.v3AndBelowTopics().stream()
                  .allMatch(topic -> caller.isAllowed(WRITE, TOPIC, topic.name()));
      case AddOffsetsToTxnRequest addition ->
          mayUseId.test(addition.transactionalId())
              && caller.isAllowed(READ, GROUP, addition.groupId());
      case TxnOffsetCommitRequest commit ->
          mayUseId.test(commit.transactionalId())
              && caller.isAllowed(READ, GROUP, commit.groupId())
              && commit.topics().stream()
                  .anyMatch(topic -> caller.isAllowed(READ, TOPIC, topic.name()));
      case EndTxnRequest end -> mayUseId.test(end.transactionalId());
      default -> false;
    };
  }

  private static boolean failsAtLeadershipMove(Exchange<?, ?> exchange) {
    if (exchange.request() instanceof ProduceRequest request) {
      return ClientRecognition.getProfile(exchange, request).losesRecordsInRetries();
    }
    if (exchange.request() instanceof InitProducerIdRequest request) {
      return request.transactionalId() != null
          && exchange.version() <= MAX_INIT_VERSION
          && !ClientRecognition.isRetried(exchange);
    }
    return switch (exchange.api()) {
      case ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN, TXN_OFFSET_COMMIT, END_TXN ->
          !ClientRecognition.isRetried(exchange);
      default -> false;
    };
  }
}
