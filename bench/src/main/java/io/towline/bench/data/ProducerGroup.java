package io.towline.bench.data;

import io.netty.channel.EventLoop;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The producers of one event loop, and the Poisson process that gives them records. The schedule
 * does not wait for responses, so a slow broker shows as latency and not as less load.
 */
final class ProducerGroup {
  /** Records that are due within this time of each other are issued together. */
  private static final long MIN_SLEEP_NANOS = 100_000;

  private static final long SATURATION_INTERVAL_NANOS = 500_000;

  private record Member(int index, LoadProducer producer) {}

  final EventLoop eventLoop;
  final WireProducer.Buffers buffers;
  private final LoadContext context;
  private final double recordsPerSecond;
  private final int recordsPerArrival;
  private final SplittableRandom random = new SplittableRandom();
  private final List<Member> members = new ArrayList<>();
  private int activeCount;
  private long nextDueNanos;
  private @Nullable Future<?> timer;

  ProducerGroup(LoadContext context, EventLoop eventLoop) {
    this.context = context;
    this.eventLoop = eventLoop;
    recordsPerSecond = context.workload().getDouble("records.per.producer.second");
    recordsPerArrival = context.workload().getInt("records.per.arrival");
    buffers =
        new WireProducer.Buffers(
            new RecordBatchBuilder(), ByteBuffer.allocate(context.tracker().getRecordBytes()));
  }

  /** Adds a producer whose {@code index} is above all earlier ones. */
  void add(int index, LoadProducer producer) {
    eventLoop.execute(() -> members.add(new Member(index, producer)));
  }

  /** Lets the producers with an index below {@code producerCount} write, and no others. */
  void activate(int producerCount) {
    eventLoop
        .submit(() -> {
          if (timer != null) {
            timer.cancel(false);
          }
          activeCount =
              (int) members.stream().filter(member -> member.index < producerCount).count();
          nextDueNanos = System.nanoTime();
          issueRecords();
        })
        .syncUninterruptibly();
  }

  void close() {
    activate(0);
    members.forEach(member -> member.producer.close());
  }

  private void issueRecords() {
    if (activeCount > 0) {
      long sleepNanos = recordsPerSecond > 0 ? issueDueRecords() : saturate();
      timer = eventLoop.schedule(this::issueRecords, sleepNanos, TimeUnit.NANOSECONDS);
    }
  }

  private long issueDueRecords() {
    long nowNanos = System.nanoTime();
    int streamsPerProducer = context.tracker().getStreamsPerProducer();
    double meanIntervalNanos = 1e9 * recordsPerArrival / (recordsPerSecond * activeCount);
    while (nextDueNanos - nowNanos <= 0) {
      Member member = members.get(random.nextInt(activeCount));
      context.meters().offeredCount.add(recordsPerArrival);
      Meters.recordSince(context.meters().generatorDelayMicros, nextDueNanos, nowNanos);
      member.producer.offer(
          member.index * streamsPerProducer + random.nextInt(streamsPerProducer),
          recordsPerArrival,
          nextDueNanos);
      nextDueNanos += (long) (meanIntervalNanos * random.nextExponential());
    }
    return Math.max(MIN_SLEEP_NANOS, nextDueNanos - nowNanos);
  }

  private long saturate() {
    for (Member member : members.subList(0, activeCount)) {
      context.meters().offeredCount.add(member.producer.saturate());
    }
    return SATURATION_INTERVAL_NANOS;
  }
}
