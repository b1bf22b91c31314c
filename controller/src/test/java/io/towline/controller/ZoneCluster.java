package io.towline.controller;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.controller.engine.RequestOperation;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.Instants;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.config.HandoverRequests;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Endpoint;
import io.towline.network.SecurityProtocol;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.HandoverApproval;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.MassFailoverNotice;
import io.towline.protocol.extension.RegistrationOrder;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequestBuilder;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerRegistrationRequestBuilder;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.record.RecordBatch;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An active controller with many Towline brokers in three racks, by {@code id % 3}. Unlike {@link
 * ControllerFixture} it does not replay the log, so it holds a million partitions.
 */
final class ZoneCluster {
  static final int PARTITIONS_PER_TOPIC = 100;
  private static final int HEARTBEAT_INTERVAL_MS = 120;
  private static final int NODE_ID = 100_000;
  private static final RequestContext CONTEXT = createContext("test");

  final ControllerCore core;
  final ManualLog log = new ManualLog();
  IntPredicate isUnresponsive = _ -> false;
  BrokerCondition condition = BrokerCondition.NORMAL;
  IntPredicate isShuttingDown = _ -> false;
  IntPredicate hasFailedDirectory = _ -> false;

  /** How long after its commit the heartbeats report a record as applied. */
  long applyDelayMs;

  /** Whether the latest heartbeat response had a {@link MassFailoverNotice}. */
  boolean isMassFailoverAnnounced;

  /** Whether a poll takes its CPU time, instead of 1 ms and 2 microseconds for each record. */
  boolean isClockMeasured;

  long cpuNanos;
  long longestPollNanos;
  final WorkMeter work = new WorkMeter();
  MetadataImage image = MetadataImage.EMPTY.withEndOffset(1);
  private final ScriptedLogs brokerLogs = new ScriptedLogs();
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] heartbeatTimesMs;
  private final Consumer<RecordBatch> commitListener;
  private final NavigableMap<Long, Long> committedOffsetsByTimeMs = new TreeMap<>(Map.of(0L, 1L));
  private final boolean hasStockBrokers;
  private int epoch = 1;
  private RequestContext proposalContext = CONTEXT;
  private long nowNanos;
  private long committedOffset = 1;

  ZoneCluster(int brokerCount, int topicCount) {
    this(brokerCount, topicCount, /* hasStockBrokers= */ false);
  }

  ZoneCluster(int brokerCount, int topicCount, boolean hasStockBrokers) {
    this(brokerCount, topicCount, hasStockBrokers, _ -> {});
  }

  ZoneCluster(int brokerCount, int topicCount, Consumer<RecordBatch> commitListener) {
    this(brokerCount, topicCount, /* hasStockBrokers= */ false, commitListener);
  }

  private ZoneCluster(
      int brokerCount,
      int topicCount,
      boolean hasStockBrokers,
      Consumer<RecordBatch> commitListener) {
    this.hasStockBrokers = hasStockBrokers;
    this.commitListener = commitListener;
    heartbeatTimesMs = random.longs(brokerCount, 0, HEARTBEAT_INTERVAL_MS).toArray();
    ByteBuffer bootstrap =
        MetadataBatchBuilder.encode(
            BootstrapRecords.create(MetadataVersion.LATEST, Map.of(), List.of()),
            MetadataVersion.LATEST,
            0);
    core =
        new ControllerCore(
            new Config(
                "test.properties",
                Map.of(
                    "node.id",
                    Integer.toString(NODE_ID),
                    "min.insync.replicas",
                    "2",
                    "towline.balance.enable.at.bootstrap",
                    "false")),
            ControllerFixture.CLUSTER_ID,
            new QuorumAccess(
                log,
                (_, pending) -> image = pending == null ? image : pending,
                bootstrap::duplicate,
                () -> 0),
            brokerLogs,
            work,
            random);
    core.handleLeaderChange(NODE_ID, 1, image, getTime());
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      registerBroker(brokerId);
    }
    runFor(brokerCount + 1_000);
    for (int index = 0; index < topicCount; index++) {
      createTopic("topic" + index);
      runFor(1);
    }
    runFor(1_000);
  }

  /** Queues the registration of a new process, which cannot verify its disk. */
  void registerBroker(int brokerId) {
    brokerLogs.setLog(brokerId, 0, 1, 0);
    submitRequest(
        new BrokerRegistrationRequestBuilder()
            .setBrokerId(brokerId)
            .setClusterId(ControllerFixture.CLUSTER_ID)
            .setIncarnationId(
                hasStockBrokers ? Uuid.generate(random) : IncarnationIds.generateWithLeases(random))
            .setPreviousBrokerEpoch(RegistrationOrder.encodeObservedEpoch(image.endOffset()))
            .setRack("rack" + brokerId % 3)
            .setLogDirs(List.of(ControllerFixture.getDirectoryId(brokerId, 0)))
            .setListeners(
                List.of(new RegisteredEndpoint("PLAINTEXT", "localhost", 9092, (short) 0)))
            .setFeatures(
                hasStockBrokers
                    ? Feature.getSupportedRanges()
                    : PeerCapabilities.listBrokerFeatures())
            .build());
  }

  /** Makes the controller begin a new term, as a successor would. */
  void startNewEpoch() {
    image = image.withEndOffset(++committedOffset);
    work.measureStep(() -> core.handleLeaderChange(NODE_ID, ++epoch, image, getTime()));
  }

  /** Runs until {@code handler} has answered {@code request}. */
  <Q extends Request<R>, R extends Response> R callHandler(
      RequestHandler<Q, R> handler, Request<R> request) {
    var future = new CompletableFuture<R>();
    core.getEngine()
        .submit(
            new RequestOperation<>(
                handler,
                handler.getRequestType().cast(request),
                CONTEXT,
                (response, _) -> future.complete(response)),
            getNowMs());
    runUntil(future::isDone, 60_000);
    return future.resultNow();
  }

  /** Makes all further ISR proposals arrive through a relay's connection of {@code lane}. */
  void relayProposals(RelayClientId.Lane lane) {
    proposalContext =
        createContext(new RelayClientId(epoch, RelayClientId.Hop.RELAY, lane).encode(1));
  }

  private static RequestContext createContext(String clientId) {
    return new RequestContext(
        new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED),
        (short) 1,
        clientId,
        new Endpoint("CONTROLLER", "localhost", 9093, SecurityProtocol.PLAINTEXT),
        false);
  }

  long getNowMs() {
    return nowNanos / 1_000_000;
  }

  /**
   * Queues a topic with one replica of each partition in each rack, whatever the brokers' state.
   */
  void createTopic(String name) {
    Uuid topicId = Uuid.generate(random);
    var records = new ArrayList<MetadataRecord>(List.of(new TopicRecord(name, topicId)));
    for (int index = 0; index < PARTITIONS_PER_TOPIC; index++) {
      int[] replicas =
          IntStream.range(index, index + 3)
              .map(rack -> 3 * random.nextInt(heartbeatTimesMs.length / 3) + rack % 3)
              .toArray();
      records.add(
          new PartitionRecordBuilder()
              .setTopicId(topicId)
              .setPartitionId(index)
              .setReplicas(replicas)
              .setIsr(replicas)
              .setLeader(replicas[0])
              .setLeaderEpoch(0)
              .setPartitionEpoch(0)
              .setDirectories(
                  Arrays.stream(replicas)
                      .mapToObj(id -> ControllerFixture.getDirectoryId(id, 0))
                      .toList())
              .build());
    }
    core.getEngine()
        .submit(
            Task.ofSingleStep(
                "create topic", Priority.FAILOVER, changes -> records.forEach(changes::append)));
  }

  void killBroker(int brokerId) {
    isUnresponsive = isUnresponsive.or(id -> id == brokerId);
    long epoch = requireNonNull(image.getBroker(brokerId)).epoch();
    core.handleImminentExit(brokerId, epoch, true);
    core.handleBrokerExit(brokerId, epoch);
  }

  /** Queues the request in which {@code leaderId} proposes all replicas for its incomplete ISRs. */
  void proposeFullIsrs(int leaderId) {
    proposeFullIsrs(leaderId, Integer.MAX_VALUE);
  }

  /** Queues that request as requests of at most {@code maxPartitionCount} partitions. */
  void proposeFullIsrs(int leaderId, int maxPartitionCount) {
    List<AlterPartitionRequest.Topic> topics = listFullIsrProposals(leaderId);
    int start = 0;
    do {
      int count = Math.min(maxPartitionCount, topics.size() - start);
      submitProposals(leaderId, topics.subList(start, start + count));
      start += count;
    } while (start < topics.size());
  }

  /** Returns a proposal for each incomplete ISR of {@code leaderId}, in topic order. */
  List<AlterPartitionRequest.Topic> listFullIsrProposals(int leaderId) {
    var topics = new ArrayList<AlterPartitionRequest.Topic>();
    for (PartitionEntry entry : image.getPartitionsOfBroker(leaderId)) {
      Partition partition = entry.partition();
      if (partition.leader() == leaderId && partition.isr().length < partition.replicas().length) {
        var proposal =
            new AlterPartitionRequest.Partition(
                entry.index(),
                partition.leaderEpoch(),
                partition.replicas(),
                List.of(),
                Partition.RECOVERED,
                partition.partitionEpoch());
        topics.add(new AlterPartitionRequest.Topic(entry.topic().id(), List.of(proposal)));
      }
    }
    return topics;
  }

  /** Queues the request in which {@code followerId} asks for the failover of {@code entry}. */
  void requestFailover(int followerId, PartitionEntry entry) {
    var proposal =
        new AlterPartitionRequest.Partition(
            entry.index(),
            entry.partition().leaderEpoch(),
            BrokerIds.NONE,
            List.of(),
            Partition.RECOVERED,
            ReservedValues.FAILOVER_PARTITION_EPOCH);
    submitProposals(
        followerId,
        List.of(new AlterPartitionRequest.Topic(entry.topic().id(), List.of(proposal))));
  }

  void submitProposals(int senderId, List<AlterPartitionRequest.Topic> topics) {
    submitRequest(
        new AlterPartitionRequest(
            senderId, requireNonNull(image.getBroker(senderId)).epoch(), topics));
  }

  long countPartitions(Predicate<Partition> predicate) {
    long count = 0;
    for (Topic topic : image.getTopics()) {
      count += topic.partitions().streamValues().filter(predicate).count();
    }
    return count;
  }

  long countFencedBrokers() {
    return image.getBrokers().stream().filter(Broker::isFenced).count();
  }

  /** Lets time pass while the controller thread does not run. */
  void pause(long durationMs) {
    nowNanos += durationMs * 1_000_000;
  }

  void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /**
   * Returns the elapsed time in milliseconds, which is at least {@code timeoutMs} after a timeout.
   */
  long runUntil(BooleanSupplier condition, long timeoutMs) {
    long startMs = getNowMs();
    while (getNowMs() - startMs < timeoutMs && !condition.getAsBoolean()) {
      sendHeartbeats();
      // ScriptedLogs cannot hold back the responses of single brokers.
      if (!IntStream.range(0, heartbeatTimesMs.length).allMatch(isUnresponsive)) {
        brokerLogs.deliverResponses();
      }
      poll();
    }
    return getNowMs() - startMs;
  }

  private void sendHeartbeats() {
    for (int brokerId = 0; brokerId < heartbeatTimesMs.length; brokerId++) {
      Broker broker = getNowMs() < heartbeatTimesMs[brokerId] ? null : image.getBroker(brokerId);
      if (broker != null && !isUnresponsive.test(brokerId)) {
        heartbeatTimesMs[brokerId] = getNowMs() + HEARTBEAT_INTERVAL_MS;
        submitRequest(
            new BrokerHeartbeatRequestBuilder()
                .setBrokerId(brokerId)
                .setBrokerEpoch(broker.epoch())
                .setWantShutDown(isShuttingDown.test(brokerId))
                .setCurrentMetadataOffset(
                    committedOffsetsByTimeMs.floorEntry(getNowMs() - applyDelayMs).getValue() - 1)
                .setOfflineLogDirs(
                    new HandoverApproval(HandoverRequests.findRequestId(image, brokerId))
                        .appendTo(
                            condition.appendTo(
                                hasFailedDirectory.test(brokerId)
                                    ? broker.logDirs().subList(0, 1)
                                    : List.of())))
                .build());
      }
    }
  }

  private void poll() {
    long startOffset = committedOffset;
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.measureStep(() -> core.getEngine().poll(getTime()));
    var batches = new ArrayList<RecordBatch>();
    while (!log.uncommittedBatches.isEmpty()) {
      RecordBatch batch = RecordBatch.wrap(log.uncommittedBatches.remove());
      batches.add(batch);
      batch.setBaseOffset(committedOffset);
      committedOffset = batch.endOffset();
      committedOffsetsByTimeMs.put(getNowMs(), committedOffset);
      core.getEngine().handleBatchCommit(epoch, committedOffset, getNowMs());
    }
    long pollNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    batches.forEach(commitListener);
    cpuNanos += pollNanos;
    longestPollNanos = Math.max(longestPollNanos, pollNanos);
    nowNanos +=
        isClockMeasured
            ? Math.max(1_000_000, pollNanos)
            : 1_000_000 + 2_000 * (committedOffset - startOffset);
  }

  private <R extends Response> void submitRequest(Request<R> request) {
    submitRequest(core.getHandler(request), request);
  }

  private <Q extends Request<R>, R extends Response> void submitRequest(
      RequestHandler<Q, R> handler, Request<R> request) {
    Q typedRequest = handler.getRequestType().cast(request);
    RequestContext context = request instanceof AlterPartitionRequest ? proposalContext : CONTEXT;
    handler.handleArrival(typedRequest, context, getNowMs());
    long arrivalBytes = work.getTotalBytes();
    core.getEngine()
        .submit(
            new RequestOperation<>(
                handler,
                typedRequest,
                context,
                (response, _) -> recordResponse(response, arrivalBytes)),
            getNowMs());
  }

  private void recordResponse(Response response, long arrivalBytes) {
    if (response instanceof BrokerHeartbeatResponse heartbeat) {
      work.recordHeartbeatWait(arrivalBytes);
      isMassFailoverAnnounced = MassFailoverNotice.decode(heartbeat).isInProgress();
    }
  }

  private Instants getTime() {
    return new Instants(getNowMs(), 1_700_000_000_000L + getNowMs());
  }
}
