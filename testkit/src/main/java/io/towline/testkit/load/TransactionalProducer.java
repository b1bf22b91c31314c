package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.Transaction;
import io.towline.testkit.history.Event.TransactionOutcome;
import io.towline.testkit.history.Event.TransactionalWrite;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.TransactionAbortedException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * The successive stock producers of one transactional id. Most transactions commit. Others abort,
 * continue after a successor has fenced them, or are left to time out under an id of their own.
 */
final class TransactionalProducer implements Client {
  private static final int MAX_RECORDS_PER_SEND = 12;
  private static final int SHARED_KEY_COUNT = 50;
  private static final int TRANSACTIONS_PER_ABORT = 4;
  private static final int TRANSACTIONS_PER_FENCING = 15;
  private static final int TRANSACTIONS_PER_TIMEOUT = 150;
  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration ABANDONED_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Exceeds {@code delivery.timeout.ms}, so that a batch expires before the abort starts. If one
   * expires during the abort, the stock client stays in INITIALIZING and sends no InitProducerId.
   */
  private static final Duration SEND_RESULT_TIMEOUT = TIMEOUT.multipliedBy(2);

  /** The coordinator measures a timeout on the wall clock, in milliseconds. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofMillis(100);

  private final String transactionalId;
  private final AtomicLong transactionCount;
  private final Target target;
  private final HistoryWriter history;
  private final ConsumerGroupMetadata group;
  private @Nullable KafkaProducer<String, String> producer;
  private int stepCount;

  /** Whether the start before the latest successful one failed, and may still fence that one. */
  private boolean hasUnansweredStart;

  private boolean hasLastStartFailed;
  private volatile boolean hasCommitted;
  private volatile boolean hasAborted;
  private volatile boolean hasAttemptedFencedCommit;

  /** Creates a client that commits the offsets of the group named {@code transactionalId}. */
  TransactionalProducer(
      String transactionalId, AtomicLong transactionCount, Target target, HistoryWriter history) {
    this.transactionalId = transactionalId;
    this.transactionCount = transactionCount;
    this.target = target;
    this.history = history;
    try (var consumer = target.createConsumer(Map.of("group.id", transactionalId))) {
      group = consumer.groupMetadata();
    }
  }

  @Override
  public void runStep() throws InterruptedException {
    Waits.sleep(INTERVAL);
    KafkaProducer<String, String> current = producer;
    if (current == null) {
      producer = startProducer(transactionalId, TIMEOUT);
      return;
    }
    stepCount++;
    // The remainders are small, so that a short run has each case.
    if (stepCount % TRANSACTIONS_PER_TIMEOUT == 3) {
      abandonTransaction();
    } else if (stepCount % TRANSACTIONS_PER_FENCING == 2) {
      fenceTransaction(current);
    } else {
      var attempt = new Attempt(current, TIMEOUT);
      boolean hasRecords = attempt.sendRecords();
      if (!hasRecords) {
        // The stock client completes a failed batch's future before it records the failure. An
        // abort in between has the effect that SEND_RESULT_TIMEOUT avoids.
        Waits.sleep(INTERVAL);
      }
      boolean commits =
          hasRecords && attempt.sendOffset() && stepCount % TRANSACTIONS_PER_ABORT != 0;
      boolean hasEnded = commits ? attempt.commit() : attempt.abort();
      if (!hasEnded) {
        close();
      } else if (commits) {
        hasCommitted = true;
      } else if (hasRecords) {
        hasAborted = true;
      }
    }
  }

  boolean hasRunEachCase() {
    return hasCommitted && hasAborted && hasAttemptedFencedCommit;
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  private void abandonTransaction() throws InterruptedException {
    var abandoned = startProducer(transactionalId + "-" + stepCount, ABANDONED_TIMEOUT);
    if (abandoned != null) {
      var attempt = new Attempt(abandoned, ABANDONED_TIMEOUT);
      if (attempt.sendRecords()) {
        history.appendAction("transactions left to time out");
      }
      abandoned.close(Duration.ZERO);
      attempt.recordOutcome(TransactionOutcome.ABORTED);
    }
  }

  private void fenceTransaction(KafkaProducer<String, String> predecessor)
      throws InterruptedException {
    var attempt = new Attempt(predecessor, TIMEOUT);
    boolean isOpen = attempt.sendRecords();
    attempt.hasSuccessor = true;
    producer = startProducer(transactionalId, TIMEOUT);
    attempt.isFenced = producer != null;
    if (isOpen && (ThreadLocalRandom.current().nextBoolean() || attempt.sendRecords())) {
      attempt.commit();
      if (attempt.isFenced) {
        hasAttemptedFencedCommit = true;
      }
    } else {
      attempt.recordOutcome(TransactionOutcome.ABORTED);
    }
    predecessor.close(Duration.ZERO);
  }

  private @Nullable KafkaProducer<String, String> startProducer(
      String id, Duration transactionTimeout) throws InterruptedException {
    String timeoutMs = Long.toString(TIMEOUT.toMillis());
    var properties =
        Map.of(
            "transactional.id",
            id,
            "transaction.timeout.ms",
            Long.toString(transactionTimeout.toMillis()),
            "max.block.ms",
            timeoutMs,
            "delivery.timeout.ms",
            timeoutMs,
            "linger.ms",
            "0");
    var created =
        new KafkaProducer<>(
            target.buildClientProperties(properties),
            new StringSerializer(),
            new StringSerializer());
    boolean isStarted = runCall(created::initTransactions, () -> false);
    if (id.equals(transactionalId)) {
      hasUnansweredStart = hasLastStartFailed;
      hasLastStartFailed = !isStarted;
    }
    if (isStarted) {
      return created;
    }
    created.close(Duration.ZERO);
    return null;
  }

  private interface Call {
    void run() throws ExecutionException, InterruptedException, TimeoutException;
  }

  /**
   * Returns whether {@code call} succeeded. A fault may cause a timeout, and the abort that follows
   * one. A fatal error is a violation unless {@code mayBeFenced} holds or stock may have sent it.
   */
  private boolean runCall(Call call, BooleanSupplier mayBeFenced) throws InterruptedException {
    try {
      call.run();
      return true;
    } catch (KafkaException | ExecutionException | TimeoutException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      boolean isExpected =
          switch (cause) {
            case RetriableException _,
                TimeoutException _,
                TransactionAbortableException _,
                TransactionAbortedException _ ->
                true;
            case ProducerFencedException _,
                InvalidProducerEpochException _,
                InvalidTxnStateException _ ->
                mayBeFenced.getAsBoolean() || !target.stockBrokerIds().isEmpty();
            default -> false;
          };
      if (isExpected) {
        history.appendAction("transaction errors: " + cause.getClass().getSimpleName());
      } else {
        history.appendFailure("producer " + transactionalId, e + ", cause: " + cause);
      }
      return false;
    }
  }

  /** One transaction. Its methods return whether they succeeded. */
  private final class Attempt {
    private final KafkaProducer<String, String> owner;
    private final long number = transactionCount.incrementAndGet();
    private final List<TransactionalWrite> writes = new CopyOnWriteArrayList<>();
    private boolean hasOffset;
    private boolean isFenced;

    private boolean hasSuccessor;
    private final long expiryMicros;

    Attempt(KafkaProducer<String, String> owner, Duration transactionTimeout) {
      this.owner = owner;
      expiryMicros =
          history.getTimeMicros()
              + TimeUnit.MICROSECONDS.convert(transactionTimeout.minus(CLOCK_TOLERANCE));
    }

    private boolean runCall(Call call) throws InterruptedException {
      return TransactionalProducer.this.runCall(
          call,
          () -> hasSuccessor || hasUnansweredStart || history.getTimeMicros() >= expiryMicros);
    }

    boolean sendRecords() throws InterruptedException {
      return runCall(() -> {
        if (writes.isEmpty()) {
          owner.beginTransaction();
        }
        for (Future<RecordMetadata> result :
            IntStream.range(0, 2 + Client.drawSkewed(MAX_RECORDS_PER_SEND))
                .mapToObj(_ -> sendRecord())
                .toList()) {
          result.get(SEND_RESULT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        }
      });
    }

    /** In every second transaction, makes {@code number} the group's offset. */
    boolean sendOffset() throws InterruptedException {
      hasOffset = ThreadLocalRandom.current().nextBoolean();
      return !hasOffset
          || runCall(() ->
              owner.sendOffsetsToTransaction(
                  Map.of(TransactionLoad.PARTITIONS.getFirst(), new OffsetAndMetadata(number)),
                  group));
    }

    boolean commit() throws InterruptedException {
      boolean isCommitted = runCall(owner::commitTransaction);
      recordOutcome(isCommitted ? TransactionOutcome.COMMITTED : TransactionOutcome.UNKNOWN);
      return isCommitted;
    }

    boolean abort() throws InterruptedException {
      recordOutcome(TransactionOutcome.ABORTED);
      return !writes.isEmpty() && runCall(owner::abortTransaction);
    }

    void recordOutcome(TransactionOutcome outcome) {
      history.append(
          new Transaction(
              number,
              transactionalId,
              List.copyOf(writes),
              hasOffset,
              isFenced,
              outcome,
              history.getTimeMicros()));
    }

    private Future<RecordMetadata> sendRecord() {
      var random = ThreadLocalRandom.current();
      TopicPartition partition =
          TransactionLoad.PARTITIONS.get(random.nextInt(TransactionLoad.PARTITIONS.size()));
      int index = writes.size();
      String value = number + " " + index;
      // Compaction removes no committed record whose key is unique, so each transaction keeps one.
      String key = index == 0 ? value : "key-" + Client.drawSkewed(SHARED_KEY_COUNT);
      writes.add(new TransactionalWrite(partition.toString(), key, -1));
      return owner.send(
          new ProducerRecord<>(partition.topic(), partition.partition(), key, value),
          (metadata, error) -> {
            if (error == null) {
              writes.set(
                  index, new TransactionalWrite(partition.toString(), key, metadata.offset()));
            }
          });
    }
  }
}
