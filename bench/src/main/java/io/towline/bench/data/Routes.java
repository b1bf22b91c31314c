package io.towline.bench.data;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.EventLoop;
import io.towline.config.Setting;
import io.towline.network.Client;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponse;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The leader of each partition of the run, numbered across its topics. Thread-safe. */
final class Routes {
  static final int TIMEOUT_MS = 30_000;
  private static final int METADATA_TIMEOUT_MS = 5_000;

  /** A partition's leader in {@code epoch}; the id is -1 while it has none. */
  record Leader(int id, int epoch) {}

  private final Client client;
  private final EventLoop eventLoop;
  private final int partitionsPerTopic;
  private final int backoffMs;
  private final List<String> topicNames;
  private final List<InetSocketAddress> bootstrapAddresses;
  private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Map<Integer, Uuid> topicIds = new ConcurrentHashMap<>();
  private final Map<Uuid, Integer> topicIndexes = new ConcurrentHashMap<>();
  private final AtomicReferenceArray<Leader> leaders;

  @GuardedBy("this")
  private final Set<Integer> staleTopics = new HashSet<>();

  private final Map<InetSocketAddress, RequestSender> senders = new ConcurrentHashMap<>();

  @GuardedBy("this")
  private boolean isRefreshing;

  Routes(Workload workload, String bootstrapServers, Client client, EventLoop eventLoop) {
    this.client = client;
    this.eventLoop = eventLoop;
    partitionsPerTopic = workload.getInt("partitions.per.topic");
    backoffMs = workload.getInt("retry.backoff.ms");
    String prefix =
        "%s-%x-".formatted(workload.getString("topic.prefix"), System.currentTimeMillis());
    topicNames =
        IntStream.range(0, workload.getInt("topic.count"))
            .mapToObj(index -> prefix + index)
            .toList();
    bootstrapAddresses =
        Setting.parseList(bootstrapServers).stream()
            .map(server -> URI.create("kafka://" + server))
            .map(uri -> InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort()))
            .toList();
    leaders =
        new AtomicReferenceArray<>(
            Collections.nCopies(workload.getPartitionCount(), new Leader(-1, -1))
                .toArray(Leader[]::new));
  }

  List<String> getTopicNames() {
    return topicNames;
  }

  String getTopicName(int partition) {
    return topicNames.get(partition / partitionsPerTopic);
  }

  Uuid getTopicId(int partition) {
    return requireNonNull(topicIds.get(partition / partitionsPerTopic));
  }

  /** Returns the index of {@code partition} within its topic. */
  int getIndex(int partition) {
    return partition % partitionsPerTopic;
  }

  int getPartition(Uuid topicId, int index) {
    return requireNonNull(topicIndexes.get(topicId)) * partitionsPerTopic + index;
  }

  Leader getLeader(int partition) {
    return leaders.get(partition);
  }

  /** Adopts {@code leader} unless a later one is known. */
  void updateLeader(int partition, Leader leader) {
    leaders.accumulateAndGet(
        partition,
        leader,
        (known, next) ->
            next.epoch >= known.epoch && (next.id < 0 || addresses.containsKey(next.id))
                ? next
                : known);
  }

  /** Returns a sender that runs {@code disconnectListener} when its connection ends. */
  RequestSender connect(int brokerId, EventLoop owner, Runnable disconnectListener) {
    InetSocketAddress address = requireNonNull(addresses.get(brokerId));
    return client.createSender(
        address.getHostString(), address.getPort(), owner, _ -> disconnectListener.run());
  }

  /** Sends {@code request} to a random bootstrap broker. */
  <R extends Response> CompletableFuture<R> sendToAny(Request<R> request) {
    InetSocketAddress address =
        bootstrapAddresses.get(ThreadLocalRandom.current().nextInt(bootstrapAddresses.size()));
    return senders
        .computeIfAbsent(
            address,
            _ ->
                client.createSender(address.getHostString(), address.getPort(), eventLoop, _ -> {}))
        .send(request, METADATA_TIMEOUT_MS);
  }

  /**
   * Asks for the metadata of the topic of {@code partition} soon, together with other such calls.
   */
  synchronized void markStale(int partition) {
    staleTopics.add(partition / partitionsPerTopic);
    if (!isRefreshing) {
      refreshStale();
    }
  }

  /** Waits until every partition has a leader and all its replicas in sync. */
  void waitUntilInSync() throws InterruptedException {
    waitForPartitions(partition ->
        partition.leaderId() >= 0
            && partition.isrNodes().length == partition.replicaNodes().length);
  }

  /** Waits until one broker's metadata shows {@code condition} for every partition. */
  void waitForPartitions(Predicate<MetadataResponse.Partition> condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(10);
    while (!refreshMetadata(topicNames)
        .thenApply(response ->
            response.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .filter(condition)
                    .count()
                == leaders.length())
        .exceptionally(_ -> false)
        .join()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "The partitions did not reach the expected state within 10 minutes");
      }
      Thread.sleep(50);
    }
  }

  private synchronized void refreshStale() {
    isRefreshing = !staleTopics.isEmpty();
    if (isRefreshing) {
      List<String> names = staleTopics.stream().map(topicNames::get).toList();
      staleTopics.clear();
      var _ =
          refreshMetadata(names)
              .whenComplete((_, _) -> {
                var _ = eventLoop.schedule(this::refreshStale, backoffMs, TimeUnit.MILLISECONDS);
              });
    }
  }

  private CompletableFuture<MetadataResponse> refreshMetadata(List<String> names) {
    var request =
        new MetadataRequest(
            names.stream().map(name -> new MetadataRequest.Topic(Uuid.ZERO, name)).toList(),
            false,
            false,
            false);
    return sendToAny(request)
        .thenApply(response -> {
          response
              .brokers()
              .forEach(broker ->
                  addresses.put(
                      broker.nodeId(),
                      InetSocketAddress.createUnresolved(broker.host(), broker.port())));
          response.topics().stream()
              .filter(topic -> topic.errorCode() == ErrorCode.NONE.code())
              .forEach(this::applyTopic);
          return response;
        });
  }

  private void applyTopic(MetadataResponse.Topic topic) {
    int topicIndex = topicNames.indexOf(topic.name());
    topicIds.put(topicIndex, topic.topicId());
    topicIndexes.put(topic.topicId(), topicIndex);
    for (MetadataResponse.Partition partition : topic.partitions()) {
      updateLeader(
          getPartition(topic.topicId(), partition.partitionIndex()),
          new Leader(partition.leaderId(), partition.leaderEpoch()));
    }
  }
}
