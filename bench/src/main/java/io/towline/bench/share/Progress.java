package io.towline.bench.share;

import java.nio.ByteBuffer;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/** The records that a group has consumed, each of which must arrive once. Thread-safe. */
final class Progress {
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final AtomicIntegerArray deliveryCounts;
  private final AtomicLong consumedCount = new AtomicLong();
  private final CountDownLatch startSignal = new CountDownLatch(1);
  private volatile long startNanos;
  private volatile long latestNanos = System.nanoTime();

  Progress(int recordCount) {
    deliveryCounts = new AtomicIntegerArray(recordCount);
  }

  void start() {
    startNanos = System.nanoTime();
    latestNanos = startNanos;
    startSignal.countDown();
  }

  /** Polls until the start or the first records, which it holds until then. */
  void waitForStart(Supplier<ConsumerRecords<byte[], byte[]>> poller) throws InterruptedException {
    while (startSignal.getCount() > 0 && !isComplete()) {
      ConsumerRecords<byte[], byte[]> records = poller.get();
      if (!records.isEmpty()) {
        var _ = startSignal.await(STALL_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
        recordNumbers(records);
      }
    }
  }

  void recordNumbers(ConsumerRecords<byte[], byte[]> records) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      int number = ByteBuffer.wrap(record.value()).getInt();
      if (deliveryCounts.incrementAndGet(number) > 1) {
        throw new IllegalStateException("Record %d was delivered twice".formatted(number));
      }
    }
    latestNanos = System.nanoTime();
    consumedCount.addAndGet(records.count());
  }

  boolean isComplete() {
    if (System.nanoTime() - latestNanos > STALL_TIMEOUT_NANOS) {
      throw new IllegalStateException(
          "The group has stalled at %s of %d records"
              .formatted(consumedCount, deliveryCounts.length()));
    }
    return consumedCount.get() == deliveryCounts.length();
  }

  double computeRate() {
    return 1e9 * consumedCount.get() / (latestNanos - startNanos);
  }
}
