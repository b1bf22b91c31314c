package io.towline.simulator.cluster;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnResponse;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.EndTxnResponse;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.cluster.TransactionHistory.Transaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
  private final TransactionClients.Transport transport;
  private final String transactionalId;
  private final RandomGenerator random;
  private final int[] nextSequences = new int[TransactionClients.PARTITION_COUNT];
  private long producerId = -1;
  private short epoch;
  private @Nullable TransactionalProducer successor;

  TransactionalProducer(
      TransactionClients clients,
      TransactionClients.Transport transport,
      String transactionalId,
      RandomGenerator random) {
    this.transport = transport;
    this.clients = clients;
    this.transactionalId = transactionalId;
    this.random = random;
  }

  void start() {
    clients.callCoordinator(
        transport,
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
      addOffsets(() -> commitOffset(transaction));
      return;
    }
    int index = transaction.partitions.get(writtenCount);
    addPartition(
        index,
        () -> sendBatch(transaction, index, () -> writeRecord(transaction, writtenCount + 1)));
  }

  private void addPartition(int index, Runnable nextStep) {
    if (!clients.sharesEpochs()) {
      nextStep.run();
      return;
    }
    var topic =
        new AddPartitionsToTxnRequest.Topic(TransactionClients.TOPIC_NAME, new int[] {index});
    clients.callCoordinator(
        transport,
        TransactionCoordinator.TOPIC,
        transactionalId,
        new AddPartitionsToTxnRequest(
            List.of(), transactionalId, producerId, epoch, List.of(topic)),
        response ->
            response
                .resultsByTopicV3AndBelow()
                .getFirst()
                .resultsByPartition()
                .getFirst()
                .partitionErrorCode(),
        continueWith(_ -> nextStep.run()));
  }

  private void addOffsets(Runnable nextStep) {
    if (!clients.sharesEpochs()) {
      nextStep.run();
      return;
    }
    clients.callCoordinator(
        transport,
        TransactionCoordinator.TOPIC,
        transactionalId,
        new AddOffsetsToTxnRequest(transactionalId, producerId, epoch, transactionalId),
        AddOffsetsToTxnResponse::errorCode,
        continueWith(_ -> nextStep.run()));
  }

  private void sendBatch(Transaction transaction, int index, Runnable nextStep) {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setTransactional(true)
            .setProducer(producerId, epoch, nextSequences[index]++)
            .append(
                DataClients.RECORD_TIMESTAMP_MS,
                null,
                ByteBuffer.allocate(Long.BYTES).putLong(0, transaction.number))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            TransactionClients.TOPIC_NAME,
            clients.getTopicId(),
            List.of(new ProduceRequest.Partition(index, new Records.Memory(batch))));
    clients.callLeader(
        transport,
        TransactionClients.TOPIC_NAME,
        index,
        new ProduceRequest(transactionalId, (short) -1, PRODUCE_TIMEOUT_MS, List.of(topic)),
        response -> response.responses().getFirst().partitionResponses().getFirst().errorCode(),
        continueWith(_ -> nextStep.run()));
  }

  private void commitOffset(Transaction transaction) {
    var topic =
        new TxnOffsetCommitRequest.Topic(
            TransactionClients.TOPIC_NAME,
            clients.getTopicId(),
            List.of(new TxnOffsetCommitRequest.Partition(0, transaction.number, -1, null)));
    clients.callCoordinator(
        transport,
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
        transport,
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
          if (!clients.sharesEpochs()) {
            producerId = response.producerId();
            epoch = response.producerEpoch();
            Arrays.fill(nextSequences, 0);
          }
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
