package io.towline.broker.share;

import io.towline.broker.partition.PartitionReplica;
import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the dead letters of one share partition, one batch at a time. It repeats a write for as
 * long as the error is retriable, so a letter can appear twice. After any other error it logs the
 * offsets and archives them, as stock does.
 */
final class DeadLetterQueue {
  private static final Logger LOG = LoggerFactory.getLogger(DeadLetterQueue.class);
  private static final long RETRY_DELAY_MS = 500;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** A letter without a copy and without the names of its group and topic. */
  private static final int LETTER_BYTES = 256;

  /** The batches of all share partitions wait for each other above this part of their pool. */
  private static final int POOL_SHARE_DIVISOR = 8;

  private final ShareContext context;
  private final DeadLetterWriter writer;
  private final ShareKey key;
  private final PartitionReplica replica;
  private final Supplier<SharePolicy> policies;
  private final Consumer<DeadLetter> completionHandler;
  private final Deque<DeadLetter> letters = new ArrayDeque<>();
  private boolean isWriting;
  private boolean isClosed;

  DeadLetterQueue(
      ShareContext context,
      DeadLetterWriter writer,
      ShareKey key,
      PartitionReplica replica,
      Supplier<SharePolicy> policies,
      Consumer<DeadLetter> completionHandler) {
    this.context = context;
    this.writer = writer;
    this.key = key;
    this.replica = replica;
    this.policies = policies;
    this.completionHandler = completionHandler;
  }

  void addLetters(List<DeadLetter> added) {
    letters.addAll(added);
    if (!isWriting) {
      writeNext();
    }
  }

  void close() {
    isClosed = true;
  }

  private void writeNext() {
    isWriting = !isClosed && !letters.isEmpty();
    if (!isWriting) {
      return;
    }
    SharePolicy policy = policies.get();
    Topic topic;
    try {
      topic = writer.findTopic(policy.deadLetterTopic());
    } catch (ApiException e) {
      dropLetters(Long.MAX_VALUE, e.getMessage());
      return;
    }
    if (topic == null) {
      context.scheduler.schedule(this::writeNext, RETRY_DELAY_MS);
      return;
    }
    List<DeadLetter> waiting = List.copyOf(letters);
    int maxBytes = writer.getMaxBatchBytes(topic);
    long sizeBytes =
        policy.copiesDeadLetters() ? maxBytes : Math.min(MAX_BATCH_BYTES, estimateBytes(waiting));
    context.deadLetterBatches.submit(
        sizeBytes,
        context.pool.getLimitBytes() / POOL_SHARE_DIVISOR,
        admissionEnd ->
            context.scheduler.execute(() -> {
              context.pool.forceReserve(sizeBytes);
              writeBatch(
                  topic,
                  waiting,
                  policy.copiesDeadLetters(),
                  maxBytes,
                  () -> {
                    context.pool.release(sizeBytes);
                    admissionEnd.run();
                  });
            }));
  }

  private long estimateBytes(List<DeadLetter> waiting) {
    return waiting.stream()
            .mapToLong(letter -> letter.lastOffset() - letter.firstOffset() + 1)
            .sum()
        * (LETTER_BYTES + GroupMemory.estimateBytes(key.groupId(), replica.getTopic()));
  }

  /** {@code release} runs once, when the batch is no longer in memory. */
  private void writeBatch(
      Topic topic,
      List<DeadLetter> waiting,
      boolean copiesRecords,
      int maxBytes,
      Runnable release) {
    if (isClosed) {
      release.run();
      return;
    }
    var builder =
        new DeadLetterBatch(
            key,
            replica,
            copiesRecords,
            Math.min(MAX_BATCH_BYTES, maxBytes),
            maxBytes,
            context.scheduler.getWallClockMs());
    context.diskExecutor.execute(() -> {
      try {
        int count = builder.addLetters(waiting);
        writer.appendBatch(
            topic,
            key.partition(),
            builder.build(),
            error -> {
              release.run();
              context.scheduler.execute(() -> handleAppend(count, error));
            });
      } catch (IOException | ApiException e) {
        release.run();
        LOG.warn("Cannot read the dead letters of {}: {}", replica, e.toString());
        context.scheduler.schedule(this::writeNext, RETRY_DELAY_MS);
      }
    });
  }

  private void handleAppend(int count, ErrorCode error) {
    if (error == ErrorCode.NONE) {
      takeLetters(count).forEach(completionHandler);
      writeNext();
    } else if (error.isRetriable()) {
      context.scheduler.schedule(this::writeNext, RETRY_DELAY_MS);
    } else {
      dropLetters(count, "the append failed with " + error);
    }
  }

  private void dropLetters(long count, String problem) {
    List<DeadLetter> dropped = takeLetters(count);
    LOG.warn(
        "The share group {} archives the offsets {} of {} without dead letters in '{}': {}",
        key.groupId(),
        dropped.stream().map(letter -> letter.firstOffset() + "-" + letter.lastOffset()).toList(),
        replica,
        policies.get().deadLetterTopic(),
        problem);
    dropped.forEach(completionHandler);
    writeNext();
  }

  /** Removes the letters of the first {@code count} offsets. */
  private List<DeadLetter> takeLetters(long count) {
    var taken = new ArrayList<DeadLetter>();
    for (long remainingCount = count; remainingCount > 0 && !letters.isEmpty(); ) {
      DeadLetter letter = letters.removeFirst();
      long takenCount = Math.min(remainingCount, letter.lastOffset() - letter.firstOffset() + 1);
      long endOffset = letter.firstOffset() + takenCount;
      taken.add(
          new DeadLetter(
              letter.firstOffset(), endOffset - 1, letter.deliveryCount(), letter.reason()));
      if (endOffset <= letter.lastOffset()) {
        letters.addFirst(
            new DeadLetter(
                endOffset, letter.lastOffset(), letter.deliveryCount(), letter.reason()));
      }
      remainingCount -= takenCount;
    }
    return taken;
  }
}
