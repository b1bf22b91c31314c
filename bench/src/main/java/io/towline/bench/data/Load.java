package io.towline.bench.data;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.towline.config.Config;
import io.towline.network.transport.ClientNetwork;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.testkit.Waits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** The topics, producers and consumers of one run. One thread calls it. */
final class Load implements AutoCloseable {
  private static final int INIT_WINDOW = 64;
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);

  final LoadContext context;
  private final Workload workload;
  private final ClientNetwork network;
  private final EventLoopGroup eventLoops;
  private final List<ProducerGroup> groups = new ArrayList<>();
  private final List<CheckingConsumer> consumers = new ArrayList<>();
  private RecordTracker.Tally consumed;
  private int producerCount;

  Load(Workload workload, String bootstrapServers) {
    this.workload = workload;
    network = new ClientNetwork(new Config("client.set", workload.getSection("client.set.")));
    int threadCount = workload.getInt("generator.threads");
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("load", true), EpollIoHandler.newFactory());
    var routes =
        new Routes(
            workload, bootstrapServers, network.createClient("data-load"), eventLoops.next());
    context =
        new LoadContext(
            workload, bootstrapServers, routes, new RecordTracker(workload), new Meters());
    consumed = new RecordTracker.Tally(context.tracker().getStreamCount());
    for (int index = 0; index < threadCount; index++) {
      groups.add(new ProducerGroup(context, eventLoops.next()));
    }
  }

  void createTopics() throws InterruptedException, ExecutionException {
    var settings = new HashMap<String, Object>(workload.getSection("client.set."));
    settings.put("bootstrap.servers", context.bootstrapServers());
    settings.put("default.api.timeout.ms", 600_000);
    try (Admin admin = Admin.create(settings)) {
      for (String name : context.routes().getTopicNames()) {
        var topic =
            new NewTopic(
                name,
                workload.getInt("partitions.per.topic"),
                (short) workload.getInt("replication.factor"));
        admin
            .createTopics(
                List.of(
                    topic.configs(
                        Map.of("min.insync.replicas", workload.getString("min.insync.replicas")))))
            .all()
            .get();
      }
      context.routes().waitUntilInSync();
      // A stock leader that refuses a producer's first batch as it starts accepts the second ahead
      // of it.
      Routes routes = context.routes();
      Map<TopicPartition, OffsetSpec> partitions =
          IntStream.range(0, workload.getPartitionCount())
              .boxed()
              .collect(
                  Collectors.toMap(
                      partition ->
                          new TopicPartition(
                              routes.getTopicName(partition), routes.getIndex(partition)),
                      _ -> OffsetSpec.latest()));
      // A broker that has not applied the last creation yet calls the topic unknown.
      Waits.retryUntilSuccess(
          "every leader serves", () -> admin.listOffsets(partitions).all().get());
    }
  }

  /** Creates producers until there are {@code count}. */
  void addProducers(int count) throws InterruptedException {
    boolean usesJavaProducer = workload.getBoolean("use.java.producer");
    while (producerCount < count) {
      if (usesJavaProducer) {
        groups
            .get(producerCount % groups.size())
            .add(producerCount, new JavaProducer(context, producerCount));
        producerCount++;
        continue;
      }
      List<Long> producerIds = requestProducerIds(Math.min(INIT_WINDOW, count - producerCount));
      for (long producerId : producerIds) {
        ProducerGroup group = groups.get(producerCount % groups.size());
        group.add(
            producerCount,
            new WireProducer(context, producerCount, producerId, group.eventLoop, group.buffers));
        producerCount++;
      }
      if (producerIds.isEmpty()) {
        Thread.sleep(workload.getInt("retry.backoff.ms"));
      }
    }
  }

  void activateProducers(int count) {
    groups.forEach(group -> group.activate(count));
  }

  /** Stops offering records, and waits until all that were offered are acknowledged. */
  void drainProducers() throws InterruptedException {
    activateProducers(0);
    awaitCount(
        "acknowledged", context.meters().acknowledgedCount, context.meters().offeredCount.sum());
  }

  /** Starts {@code count} consumers that together read every partition from its start. */
  void startConsumers(int count) {
    consumed = new RecordTracker.Tally(context.tracker().getStreamCount());
    context.meters().consumedCount.reset();
    for (int index = 0; index < count; index++) {
      List<Integer> partitions =
          IntStream.iterate(
                  index,
                  partition -> partition < workload.getPartitionCount(),
                  partition -> partition + count)
              .boxed()
              .toList();
      consumers.add(new CheckingConsumer(context, eventLoops.next(), partitions, consumed));
    }
  }

  /** Lets the consumers finish, and compares what they read with what was acknowledged. */
  void verifyConsumers() throws InterruptedException {
    RecordTracker.Tally acknowledged = context.tracker().acknowledged;
    awaitCount("read", context.meters().consumedCount, context.meters().acknowledgedCount.sum());
    consumers.forEach(CheckingConsumer::close);
    consumers.clear();
    long mismatchCount = acknowledged.countMismatches(consumed);
    if (mismatchCount > 0) {
      context
          .meters()
          .reportViolation(
              "%d streams differ between the %d records acknowledged and the %d read"
                  .formatted(mismatchCount, acknowledged.getTotal(), consumed.getTotal()));
    }
  }

  @Override
  public void close() {
    groups.forEach(ProducerGroup::close);
    consumers.forEach(CheckingConsumer::close);
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    network.close();
  }

  /** Returns at most {@code count} new ids. */
  private List<Long> requestProducerIds(int count) {
    var request = new InitProducerIdRequest(null, Routes.TIMEOUT_MS, -1, (short) -1);
    List<CompletableFuture<Long>> ids =
        Stream.generate(() ->
                context
                    .routes()
                    .sendToAny(request)
                    .thenApply(InitProducerIdResponse::producerId)
                    .exceptionally(_ -> -1L))
            .limit(count)
            .toList();
    return ids.stream().map(CompletableFuture::join).filter(id -> id >= 0).toList();
  }

  void awaitCount(String verb, LongAdder counter, long expected) throws InterruptedException {
    long progressNanos = System.nanoTime();
    for (long count = counter.sum();
        count < expected && context.meters().violationCount.get() == 0; ) {
      Thread.sleep(2);
      if (counter.sum() > count) {
        count = counter.sum();
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT_NANOS) {
        context
            .meters()
            .reportViolation("Only %d of %d records were %s".formatted(count, expected, verb));
        return;
      }
    }
  }
}
