package io.towline.broker.transaction;

import io.towline.broker.coordinator.Responses;
import io.towline.broker.metadata.TopicNameCheck;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.transaction.NamedPartition;
import io.towline.coordinator.transaction.ProducerIdentity;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest.Transaction;
import io.towline.protocol.message.transaction.AddPartitionsToTxnResponse;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds or verifies the partitions of a transaction that this broker coordinates. */
record PartitionAdditions(
    TransactionCoordinator coordinator, Supplier<MetadataImage> images, TopicNameCheck nameCheck) {
  /** The first version of AddPartitionsToTxn that brokers send instead of clients. */
  static final int BROKER_VERSION = 4;

  /** Returns {@code errors}'s result for each partition of {@code transaction}. */
  static List<AddPartitionsToTxnResponse.Topic> createResults(
      Transaction transaction, Function<NamedPartition, ErrorCode> errors) {
    return transaction.topics().stream()
        .map(topic ->
            new AddPartitionsToTxnResponse.Topic(
                topic.name(),
                NamedPartition.streamPartitions(topic.name(), topic.partitions())
                    .map(partition ->
                        new AddPartitionsToTxnResponse.Partition(
                            partition.index(), errors.apply(partition).code()))
                    .toList()))
        .toList();
  }

  /**
   * Serves a partition's leader, which has authorized the producer.
   *
   * @param leaderId -1 if the request does not name its broker
   */
  CompletableFuture<Function<NamedPartition, ErrorCode>> serveLeader(
      Transaction transaction, int leaderId) {
    // Markers go by name. If this image has another topic of that name, they would end up there.
    if (nameCheck.hasReuseBarrier()
        || matchesAll(transaction, state -> state.hasLeader() && state.leader() == leaderId)) {
      return serveRequest(transaction, Set.of(), null);
    }
    // The ISR is the only check that remains while the quorum does not answer.
    return nameCheck
        .waitUntilCurrent()
        .thenCompose(isCurrent ->
            isCurrent && (leaderId < 0 || matchesAll(transaction, state -> state.isInIsr(leaderId)))
                ? serveRequest(transaction, Set.of(), null)
                : CompletableFuture.completedFuture(_ -> ErrorCode.COORDINATOR_NOT_AVAILABLE));
  }

  /** Tests the partitions of {@code transaction} that the image has. */
  private boolean matchesAll(Transaction transaction, Predicate<Partition> condition) {
    MetadataImage image = images.get();
    return listPartitions(transaction).stream()
        .map(partition -> partition.findState(image))
        .allMatch(state -> state == null || condition.test(state));
  }

  /**
   * Returns the outcome by partition. A denied or unknown partition fails all of them. {@code
   * clientOrigin} is null for a partition's leader.
   */
  CompletableFuture<Function<NamedPartition, ErrorCode>> serveRequest(
      Transaction transaction,
      Set<String> deniedTopics,
      RequestOrder.@Nullable Origin clientOrigin) {
    MetadataImage image = images.get();
    List<NamedPartition> partitions = listPartitions(transaction);
    Function<NamedPartition, ErrorCode> refusals =
        partition -> {
          if (deniedTopics.contains(partition.topic())) {
            return ErrorCode.TOPIC_AUTHORIZATION_FAILED;
          }
          return partition.findState(image) == null
              ? ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
              : ErrorCode.OPERATION_NOT_ATTEMPTED;
        };
    if (partitions.stream()
        .map(refusals)
        .anyMatch(error -> error != ErrorCode.OPERATION_NOT_ATTEMPTED)) {
      return CompletableFuture.completedFuture(refusals);
    }
    String name = transaction.transactionalId();
    var sender = new ProducerIdentity(transaction.producerId(), transaction.producerEpoch());
    CompletableFuture<Function<NamedPartition, ErrorCode>> result;
    if (transaction.verifyOnly()) {
      result =
          coordinator
              .runDeferred(
                  name,
                  Coordinator.Access.READ,
                  shard ->
                      CompletableFuture.completedFuture(
                          shard.verifyPartitions(name, sender, partitions)))
              .thenApply(verified ->
                  partition ->
                      verified.contains(partition)
                          ? ErrorCode.NONE
                          : ErrorCode.TRANSACTION_ABORTABLE);
    } else {
      result =
          coordinator
              .runInOrder(
                  name,
                  clientOrigin,
                  shard -> shard.addPartitions(name, sender, partitions, clientOrigin == null))
              .thenApply(error -> _ -> error);
    }
    return Responses.recover(result, refused -> _ -> refused.error());
  }

  private static List<NamedPartition> listPartitions(Transaction transaction) {
    return transaction.topics().stream()
        .flatMap(topic -> NamedPartition.streamPartitions(topic.name(), topic.partitions()))
        .toList();
  }
}
