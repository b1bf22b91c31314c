package io.towline.broker;

import io.towline.broker.client.ClientRecognition;
import io.towline.broker.partition.LocalBroker;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.ProduceRequest;
import java.util.function.Consumer;

/**
 * A view of a registry that renews the broker's {@link SuspicionExemption} at each request of a
 * client that fails when a leadership moves: a kafkajs producer, or kafka-python with transactional
 * offsets.
 */
final class ExemptionRecorder implements ApiRegistry {
  /** The latest InitProducerId of kafkajs and kafka-python. Sarama sends the next one. */
  private static final int MAX_INIT_VERSION = 1;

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
          if (failsAtLeadershipMove(exchange)) {
            broker.getLease().renewExemption(broker.getScheduler().getNowMs());
          }
          handler.accept(exchange);
        });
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
