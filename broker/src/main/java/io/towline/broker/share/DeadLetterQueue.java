package io.towline.broker.share;

import io.towline.broker.partition.PartitionReplica;
import io.towline.coordinator.record.ShareKey;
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

  private static final int INITIAL_LETTER_BYTES = 1_024;

  private final ShareContext context;
  private final DeadLetterWriter writer;
  private final ShareKey key;
  private final PartitionReplica replica;
  private final Supplier<SharePolicy> policies;
  private final Consumer<DeadLetter> completionHandler;
  private final Deque<DeadLetter> letters = new ArrayDeque<>();

  /** What the next batch reserves for each letter. It follows the sizes in the previous batch. */
  private long letterBytes = INITIAL_LETTER_BYTES;

  /** The size of the first letter if it did not fit in the previous reservation, or 0. */
  private long requiredBytes;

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
    long letterCount =
        waiting.stream().mapToLong(letter -> letter.lastOffset() - letter.firstOffset() + 1).sum();
    long sizeBytes =
        Math.max(
            requiredBytes,
            Math.min(Math.min(MAX_BATCH_BYTES, maxBytes), letterCount * letterBytes));
    requiredBytes = 0;
    writer.reserveBatch(
        topic,
        key.partition(),
        sizeBytes,
        release -> {
          if (isClosed) {
            release.run();
            return;
          }
          var builder =
              new DeadLetterBatch(
                  key,
                  replica,
                  policy.copiesDeadLetters(),
                  sizeBytes,
                  maxBytes,
                  context.scheduler.getWallClockMs());
          context.diskExecutor.execute(() -> writeBatch(topic, waiting, builder, release));
        });
  }

  /** {@code release} runs once, when the batch is no longer in memory. */
  private void writeBatch(
      Topic topic, List<DeadLetter> waiting, DeadLetterBatch builder, Runnable release) {
    try {
      int count = builder.addLetters(waiting);
      long largestBytes = builder.getLargestLetterBytes();
      if (count == 0) {
        release.run();
        context.scheduler.execute(() -> {
          letterBytes = largestBytes;
          requiredBytes = largestBytes;
          writeNext();
        });
        return;
      }
      writer.appendBatch(
          topic,
          key.partition(),
          builder.build(),
          error -> {
            release.run();
            context.scheduler.execute(() -> {
              letterBytes = largestBytes;
              handleAppend(count, error);
            });
          });
    } catch (IOException | ApiException e) {
      release.run();
      LOG.warn("Cannot read the dead letters of {}: {}", replica, e.toString());
      context.scheduler.schedule(this::writeNext, RETRY_DELAY_MS);
    }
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
