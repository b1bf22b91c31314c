package io.towline.simulator.cluster;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.EndTxnResponse;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.cluster.TransactionHistory.Transaction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a transactional producer. It may exit in a transaction, or continue after its
 * successor has started.
 */
final class TransactionalProducer {
  private static final int PRODUCE_TIMEOUT_MS = 800;

  private final TransactionClients clients;
  private final String transactionalId;
  private final RandomGenerator random;
  private long producerId = -1;
  private short epoch;
  private @Nullable TransactionalProducer successor;

  TransactionalProducer(
      TransactionClients clients, String transactionalId, RandomGenerator random) {
    this.clients = clients;
    this.transactionalId = transactionalId;
    this.random = random;
  }

  void start() {
    clients.callCoordinator(
        TransactionCoordinator.TOPIC,
        transactionalId,
        new InitProducerIdRequest(transactionalId, random.nextInt(500, 8_000), -1, (short) -1),
        InitProducerIdResponse::errorCode,
        continueWith(response -> {
          producerId = response.producerId();
          epoch = response.producerEpoch();
          beginTransaction();
        }));
  }

  private void beginTransaction() {
    if (clients.isStopped()) {
      exitProcess();
      return;
    }
    int skippedIndex = random.nextInt(TransactionClients.PARTITION_COUNT + 1);
    writeRecord(
        clients
            .getHistory()
            .beginTransaction(
                transactionalId,
                IntStream.range(0, TransactionClients.PARTITION_COUNT)
                    .filter(index -> index != skippedIndex)
                    .boxed()
                    .toList()),
        0);
  }

  private void writeRecord(Transaction transaction, int writtenCount) {
    // The last producer leaves its transaction open, so that only the timeout can end it.
    if (clients.isStopped() || random.nextInt(60) == 0) {
      exitProcess();
      return;
    }
    if (random.nextInt(30) == 0) {
      startSuccessor();
    }
    if (writtenCount == transaction.partitions.size()) {
      commitOffset(transaction);
      return;
    }
    int index = transaction.partitions.get(writtenCount);
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setTransactional(true)
            .setProducer(producerId, epoch, 0)
            .append(
                DataClients.RECORD_TIMESTAMP_MS,
                null,
                ByteBuffer.allocate(Long.BYTES).putLong(0, transaction.number))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            "",
            clients.getTopicId(),
            List.of(new ProduceRequest.Partition(index, new Records.Memory(batch))));
    clients.callLeader(
        TransactionClients.TOPIC_NAME,
        index,
        new ProduceRequest(transactionalId, (short) -1, PRODUCE_TIMEOUT_MS, List.of(topic)),
        response -> response.responses().getFirst().partitionResponses().getFirst().errorCode(),
        continueWith(_ -> writeRecord(transaction, writtenCount + 1)));
  }

  private void commitOffset(Transaction transaction) {
    var topic =
        new TxnOffsetCommitRequest.Topic(
            "",
            clients.getTopicId(),
            List.of(new TxnOffsetCommitRequest.Partition(0, transaction.number, -1, null)));
    clients.callCoordinator(
        GroupCoordinator.TOPIC,
        transactionalId,
        new TxnOffsetCommitRequest(
            transactionalId, transactionalId, producerId, epoch, -1, "", null, List.of(topic)),
        response -> response.topics().getFirst().partitions().getFirst().errorCode(),
        continueWith(_ -> endTransaction(transaction)));
  }

  private void endTransaction(Transaction transaction) {
    transaction.isCommitRequested = random.nextInt(4) > 0;
    transaction.isFenced = successor != null && successor.producerId >= 0;
    clients.callCoordinator(
        TransactionCoordinator.TOPIC,
        transactionalId,
        new EndTxnRequest(transactionalId, producerId, epoch, transaction.isCommitRequested),
        EndTxnResponse::errorCode,
        continueWith(response -> {
          clients.countEvent(
              transaction.isCommitRequested ? "transaction committed" : "transaction aborted");
          transaction.isCommitAcknowledged = transaction.isCommitRequested;
          if (transaction.isCommitAcknowledged) {
            clients.getHistory().checkVisible(transaction.number);
          }
          producerId = response.producerId();
          epoch = response.producerEpoch();
          beginTransaction();
        }));
  }

  private <R> BiConsumer<R, ErrorCode> continueWith(Consumer<R> nextStep) {
    return (response, error) -> {
      if (error == ErrorCode.NONE) {
        nextStep.accept(response);
      } else {
        clients.countEvent("transaction failed: " + error);
        exitProcess();
      }
    };
  }

  private void exitProcess() {
    startSuccessor();
    clients.recordExit();
  }

  private void startSuccessor() {
    if (successor == null && !clients.isStopped()) {
      successor = clients.startProducer(transactionalId);
    }
  }
}
