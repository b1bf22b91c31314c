package io.towline.broker.transaction;

import io.towline.broker.coordinator.RequestOrigins;
import io.towline.broker.coordinator.Responses;
import io.towline.broker.partition.Scheduler;
import io.towline.broker.produce.ProduceForwarder;
import io.towline.broker.produce.TransactionVerifier;
import io.towline.coordinator.transaction.NamedPartition;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest.Transaction;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Repeats kafkajs's AddPartitionsToTxn at the current coordinator. A {@code send} makes one for
 * each leader, and its retry after one of them has failed can omit records, as after a Produce
 * error.
 */
final class AdditionForwarder {
  private static final Set<ErrorCode> TRANSIENT_ERRORS =
      Set.of(
          ErrorCode.NOT_COORDINATOR,
          ErrorCode.COORDINATOR_NOT_AVAILABLE,
          ErrorCode.COORDINATOR_LOAD_IN_PROGRESS,
          ErrorCode.CONCURRENT_TRANSACTIONS);

  private final ProduceForwarder forwarder;
  private final Scheduler scheduler;
  private final TransactionVerifier coordinator;

  AdditionForwarder(ProduceForwarder forwarder, Scheduler scheduler, PartitionAdditions additions) {
    this.forwarder = forwarder;
    this.scheduler = scheduler;
    // A coordinator expects a sender with a broker's id to lead the partitions.
    coordinator = new CoordinatorVerifier(/* brokerId= */ -1, forwarder.getPeers(), additions);
  }

  /**
   * Returns {@code errors}, unless the authorized {@code transaction} gets another result in time.
   */
  CompletableFuture<Function<NamedPartition, ErrorCode>> forwardIfRefused(
      Exchange<?, ?> exchange,
      Transaction transaction,
      Function<NamedPartition, ErrorCode> errors) {
    var result = new CompletableFuture<Function<NamedPartition, ErrorCode>>();
    List<NamedPartition> partitions = PartitionAdditions.listPartitions(transaction);
    if (RequestOrigins.isKafkajsTransactionRequest(exchange)
        && !partitions.isEmpty()
        && partitions.stream().map(errors).allMatch(TRANSIENT_ERRORS::contains)) {
      long deadlineMs = scheduler.getNowMs() + ProduceForwarder.TIMEOUT_MS;
      scheduler.execute(() -> sendAddition(exchange, transaction, deadlineMs, errors, result));
    } else {
      result.complete(errors);
    }
    return result;
  }

  private void sendAddition(
      Exchange<?, ?> exchange,
      Transaction transaction,
      long deadlineMs,
      Function<NamedPartition, ErrorCode> localErrors,
      CompletableFuture<Function<NamedPartition, ErrorCode>> result) {
    if (scheduler.getNowMs() >= deadlineMs || !forwarder.mayForward(exchange.connection())) {
      result.complete(localErrors);
      return;
    }
    Futures.handleResult(
        Responses.mapAll(
            PartitionAdditions.listPartitions(transaction),
            partition -> addPartition(transaction, partition)),
        (errors, _) -> {
          ErrorCode error =
              Objects.requireNonNull(errors).stream()
                  .filter(candidate -> candidate != ErrorCode.NONE)
                  .findFirst()
                  .orElse(ErrorCode.NONE);
          if (TRANSIENT_ERRORS.contains(error)) {
            scheduler.schedule(
                () -> sendAddition(exchange, transaction, deadlineMs, localErrors, result),
                ProduceForwarder.RETRY_BACKOFF_MS);
          } else {
            result.complete(_ -> error);
          }
        });
  }

  private CompletableFuture<ErrorCode> addPartition(
      Transaction transaction, NamedPartition partition) {
    var error = new CompletableFuture<ErrorCode>();
    coordinator.verifyPartition(
        new TransactionVerifier.Query(
            transaction.transactionalId(),
            transaction.producerId(),
            transaction.producerEpoch(),
            /* verifyOnly= */ false,
            partition.topic(),
            partition.index()),
        scheduler,
        error::complete);
    return error;
  }
}
