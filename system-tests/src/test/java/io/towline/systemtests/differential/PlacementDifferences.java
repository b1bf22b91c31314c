package io.towline.systemtests.differential;

import io.towline.metadata.Broker;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.CreatePartitionsResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.CreateTopicsResponseBuilder;
import java.util.List;
import java.util.function.IntSupplier;

/** Requires a retriable error where enough brokers accept replicas, but none is active: R-18. */
final class PlacementDifferences {
  private PlacementDifferences() {}

  static void checkStep(ComparedStep step) {
    if (step.expectedResponse instanceof CreateTopicsResponse response) {
      step.expectedResponse =
          new CreateTopicsResponse(
              0, response.topics().stream().map(topic -> mapResult(step, topic)).toList());
    } else if (step.expectedResponse instanceof CreatePartitionsResponse response) {
      step.expectedResponse =
          new CreatePartitionsResponse(
              0, response.results().stream().map(topic -> mapResult(step, topic)).toList());
    }
  }

  private static CreateTopicsResponse.Topic mapResult(
      ComparedStep step, CreateTopicsResponse.Topic result) {
    IntSupplier factor =
        () ->
            ((CreateTopicsRequest) step.call.request())
                .topics().stream()
                    .filter(topic -> topic.name().equals(result.name()))
                    .mapToInt(
                        topic -> topic.replicationFactor() == -1 ? 1 : topic.replicationFactor())
                    .findFirst()
                    .orElseThrow();
    return new CreateTopicsResponseBuilder.Topic(result)
        .setErrorCode(mapError(step, result.errorCode(), factor))
        .build();
  }

  private static CreatePartitionsResponse.Topic mapResult(
      ComparedStep step, CreatePartitionsResponse.Topic result) {
    IntSupplier factor =
        () -> step.before.getTopic(result.name()).requirePartition(0).replicas().length;
    return new CreatePartitionsResponse.Topic(
        result.name(), mapError(step, result.errorCode(), factor), null);
  }

  private static short mapError(ComparedStep step, short stockError, IntSupplier factor) {
    List<Broker> candidates =
        step.before.getBrokers().stream().filter(broker -> !broker.isFullyCordoned()).toList();
    return stockError == ErrorCode.INVALID_REPLICATION_FACTOR.code()
            && candidates.stream().noneMatch(Broker::isActive)
            && factor.getAsInt() >= 1
            && factor.getAsInt() <= candidates.size()
        ? ErrorCode.NOT_ENOUGH_REPLICAS.code()
        : stockError;
  }
}
