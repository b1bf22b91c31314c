package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.client.ClientProfile;
import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.FetchOrigin;
import io.towline.broker.fetch.OffsetLookups;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.manager.Environment;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.SafetyChecks;
import io.towline.broker.produce.ProduceOrigin;
import io.towline.broker.producer.DescribedProducers;
import io.towline.broker.replication.Peers;
import io.towline.broker.replication.ProposalChannels;
import io.towline.config.Config;
import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.metadata.Broker;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Futures;
import io.towline.network.RequestMemory;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.node.ControllerChannel;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.AlterReplicaLogDirsRequest;
import io.towline.protocol.message.data.AlterReplicaLogDirsResponse;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochResponseCodec;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.message.fetch.FetchResponseCodec;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.LogStores;
import io.towline.storage.store.StoreConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One broker's production data plane on a memory disk, with a client that calls it directly. */
final class ScriptedBroker {
  static final Caller CALLER =
      new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED);
  static final String LISTENER = "PLAINTEXT";
  static final int PRODUCER_POOL_BYTES = 16 << 10;

  final int id;
  final MemoryDisk disk = new MemoryDisk();
  List<Path> paths;
  boolean isDiskStalled;
  boolean isIsolated;
  boolean isCatchUpIsolated;
  boolean isMetadataDelayed;
  ClientProfile client = ClientProfile.DEFAULT;
  RequestMemory produceMemory = RequestMemory.UNCOUNTED;
  int produceVersion = 12;
  int followerFetchCount;

  /** Applies from the next start on. */
  long heapBytes = 1 << 30;

  /** The memory of each fetch that this broker serves. */
  RequestMemory fetchMemory = RequestMemory.UNCOUNTED;

  /** Replaces the cluster's controller for expansions, from the next start on. */
  @Nullable ControllerChannel expansionChannel;

  LongSupplier controllerClockMs = () -> Long.MAX_VALUE;
  Supplier<CompletableFuture<Boolean>> metadataCheck =
      () -> CompletableFuture.completedFuture(true);

  /** Changes each partition of the fetch responses that this broker receives as a follower. */
  UnaryOperator<FetchResponse.Partition> responseEditor = UnaryOperator.identity();

  /** Runs in each start, between the recovery of the logs and the save of the broker epoch. */
  Runnable registrationAction = () -> {};

  /** While set, the disk executor runs no new task, as if a crash preceded it. */
  boolean dropsDiskTasks;

  /** If set, answers the lookups that this broker sends to a stock leader. */
  @Nullable StockLeaderTail stockLeaderTail;

  private final ScriptedCluster cluster;
  private final Config config;

  /** Thrown at the next tick, since a future on the call path would swallow it. */
  private @Nullable AssertionError lockViolation;

  private @Nullable DataPlane plane;
  private @Nullable LogDirectories directories;
  private ManualScheduler scheduler = new ManualScheduler();

  ScriptedBroker(
      ScriptedCluster cluster, int id, int directoryCount, Map<String, String> overrides) {
    this.cluster = cluster;
    this.id = id;
    disk.setAccessListener(this::checkReplicaLocks);
    paths =
        IntStream.range(0, directoryCount).mapToObj(index -> Path.of("/data-" + index)).toList();
    var properties =
        new HashMap<>(
            Map.of(
                "node.id",
                "" + id,
                "towline.log.sync.threads",
                "1",
                "replica.lag.time.max.ms",
                "" + ScriptedCluster.MAX_LAG_MS));
    properties.putAll(overrides);
    config = new Config("test", properties);
  }

  DataPlane getPlane() {
    return requireNonNull(plane);
  }

  LogDirectories getDirectories() {
    return requireNonNull(directories);
  }

  ManualScheduler getScheduler() {
    return scheduler;
  }

  boolean isRunning() {
    return plane != null;
  }

  Uuid getDirectoryId(int index) {
    return new Uuid(id, index);
  }

  PartitionReplica getReplica(int partition) {
    return getPlane().getReplicas().require(ScriptedCluster.TOPIC, partition);
  }

  void start(long brokerEpoch) throws IOException {
    var locations = new LinkedHashMap<Uuid, WitnessLocation>();
    for (Path path : paths) {
      disk.createDirectories(path);
      locations.put(
          getDirectoryId(locations.size()),
          new WitnessLocation.OtherDevice(path, Path.of("/witness")));
    }
    var failures = new ArrayList<IOException>();
    Map<Uuid, LogStore> stores =
        LogStores.openAll(
            disk, locations, StoreConfig.from(config), (_, error) -> failures.add(error));
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    var opened = new ArrayList<DataDirectory>();
    stores.forEach((directoryId, store) ->
        opened.add(new DataDirectory(directoryId, store.getDirectory(), store)));
    scheduler = new ManualScheduler();
    directories =
        new LogDirectories(opened, scheduler.getWallClockMs(), new MemoryPool(PRODUCER_POOL_BYTES));
    plane =
        new DataPlane(
            config,
            directories,
            new Environment(
                scheduler,
                this::executeDiskTask,
                scheduler::execute,
                new DirectPeers(() -> isIsolated),
                new DirectPeers(() -> isIsolated || isCatchUpIsolated),
                cluster.controller,
                new Random(brokerEpoch),
                new ResourceBudget(heapBytes, heapBytes, 65_536),
                () -> false),
            new ProposalChannels(
                cluster.controller, requireNonNullElse(expansionChannel, cluster.controller)),
            new SafetyChecks(() -> controllerClockMs.getAsLong(), () -> metadataCheck.get()),
            () -> {});
    registrationAction.run();
    plane.start(brokerEpoch);
  }

  /** Stops the broker as SIGTERM does. */
  void shutDown() throws IOException {
    getPlane().close();
    for (DataDirectory directory : getDirectories().getOnline()) {
      requireNonNull(directory.store()).close(getPlane().getReplicas().getBroker().getEpoch());
    }
    losePower();
  }

  /** Starts to move partition 0 to the directory with {@code directoryIndex}. */
  void startMove(int directoryIndex) {
    var topics =
        List.of(new AlterReplicaLogDirsRequest.Topic(ScriptedCluster.TOPIC, new int[] {0}));
    var request =
        new AlterReplicaLogDirsRequest(
            List.of(
                new AlterReplicaLogDirsRequest.Directory(
                    paths.get(directoryIndex).toString(), topics)));
    AlterReplicaLogDirsResponse response =
        getPlane().createLogDirsHandler().alterReplicaLogDirs(request, CALLER);
    assertThat(response.results().getFirst().partitions().getFirst().errorCode()).isZero();
  }

  /**
   * Replaces the producer state that this broker's leader sends by a stock leader's description.
   */
  void setStockDescription(DescribeProducersResponse.Producer... described) {
    responseEditor =
        response ->
            response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()
                ? new FetchResponseBuilder.Partition(response)
                    .setRecords(
                        DescribedProducers.encodeState(
                            List.of(described),
                            response.logStartOffset(),
                            scheduler.getWallClockMs()))
                    .build()
                : response;
  }

  void losePower() {
    plane = null;
    disk.losePower(new Random(id));
  }

  void tick() throws IOException {
    scheduler.tick();
    if (lockViolation != null) {
      throw lockViolation;
    }
    if (!isDiskStalled) {
      for (DataDirectory directory : getDirectories().getOnline()) {
        requireNonNull(directory.store()).commit();
        directory.store().writeStrayCopies();
      }
    }
  }

  /** Sends one batch to partition 0. */
  CompletableFuture<ProduceResponse.Partition> produce(int acks, ByteBuffer batch) {
    return produce(0, acks, batch);
  }

  CompletableFuture<ProduceResponse.Partition> produce(int partition, int acks, ByteBuffer batch) {
    return produce(partition, acks, batch, produceVersion);
  }

  CompletableFuture<ProduceResponse.Partition> produce(
      int partition, int acks, ByteBuffer batch, int version) {
    var topic =
        new ProduceRequest.Topic(
            ScriptedCluster.TOPIC,
            Uuid.ZERO,
            List.of(new ProduceRequest.Partition(partition, new Records.Memory(batch))));
    return produce(topic, acks, version)
        .thenApply(response -> response.responses().getFirst().partitionResponses().getFirst());
  }

  CompletableFuture<ProduceResponse> produce(ProduceRequest.Topic topic, int acks, int version) {
    var result = new CompletableFuture<ProduceResponse>();
    getPlane()
        .getProduceHandler()
        .handle(
            new ProduceRequest(
                "billing", (short) acks, ScriptedCluster.PRODUCE_TIMEOUT_MS, List.of(topic)),
            new ProduceOrigin(
                CALLER,
                (short) version,
                LISTENER,
                scheduler,
                () -> {},
                produceMemory,
                task -> task.accept(scheduler),
                result::complete,
                client));
    return result;
  }

  CompletableFuture<FetchResponse> fetch(FetchRequest request, Caller caller) {
    return fetch(request, caller, new ConsumerConfirmations());
  }

  CompletableFuture<FetchResponse> fetch(
      FetchRequest request, Caller caller, ConsumerConfirmations connection) {
    var result = new CompletableFuture<FetchResponse>();
    getPlane()
        .getFetchHandler()
        .handle(
            request,
            new FetchOrigin(
                caller,
                (short) 17,
                LISTENER,
                scheduler,
                connection,
                fetchMemory,
                result::complete));
    return result;
  }

  /** Returns the values in this broker's log of partition 0, committed or not. */
  List<String> readLog() throws IOException {
    var values = new ArrayList<String>();
    PartitionLog log = getReplica(0).getLog();
    log.forEachBatch(log.getStartOffset(), batch -> values.addAll(Batches.readValues(batch)));
    return values;
  }

  CompletableFuture<ListOffsetsResponse.Partition> listOffset(
      int partition, long timestamp, int isolationLevel) {
    var topic =
        new ListOffsetsRequest.Topic(
            ScriptedCluster.TOPIC,
            List.of(new ListOffsetsRequest.Partition(partition, -1, timestamp)));
    var result = new CompletableFuture<ListOffsetsResponse>();
    new OffsetLookups(getPlane().getReplicas(), Runnable::run)
        .listOffsets(
            new ListOffsetsRequest(-1, (byte) isolationLevel, List.of(topic), 0),
            (short) 11,
            CALLER,
            scheduler,
            result::complete);
    return result.thenApply(response -> response.topics().getFirst().partitions().getFirst());
  }

  /** Rolls and compacts partition 0, at a time when its records have {@code recordAge}. */
  void compactLog(Duration recordAge) throws IOException {
    getReplica(0).getLog().roll();
    getReplica(0).getStore().compact(Batches.TIMESTAMP + recordAge.toMillis());
  }

  private void executeDiskTask(Runnable task) {
    if (!dropsDiskTasks) {
      scheduler.execute(task);
    }
  }

  private void checkReplicaLocks() {
    if (plane != null && plane.getReplicas().getAll().stream().anyMatch(Thread::holdsLock)) {
      lockViolation =
          new AssertionError("Broker %d used its disk under a replica's lock".formatted(id));
    }
  }

  /** Delivers fetches to the other brokers' handlers, and loses those of an isolated broker. */
  private final class DirectPeers implements Peers {
    private final ManualScheduler ownScheduler = scheduler;
    private final BooleanSupplier isDisconnected;

    DirectPeers(BooleanSupplier isDisconnected) {
      this.isDisconnected = isDisconnected;
    }

    @Override
    public Scheduler getScheduler(int brokerId) {
      return ownScheduler;
    }

    @Override
    public RequestSender connect(Broker registration) {
      ScriptedBroker leader = cluster.getBroker(registration.id());
      return new RequestSender() {
        private CompletableFuture<?> lastResult = CompletableFuture.completedFuture(null);

        @Override
        public <R extends Response> CompletableFuture<R> send(
            Request<R> request, VersionRange versions, int timeoutMs) {
          var result = new CompletableFuture<R>();
          if (!lastResult.isDone()) {
            if (canReach(leader)) {
              leader.getPlane().getFetchHandler().interruptPoll((FetchRequest) request, CALLER);
            }
            return result;
          }
          lastResult = result;
          ownScheduler.schedule(
              () -> result.completeExceptionally(new IOException("Timed out")),
              request instanceof FetchRequest poll
                  ? Math.max(
                      ScriptedCluster.FETCH_TIMEOUT_MS,
                      poll.maxWaitMs() + ScriptedCluster.EXCHANGE_MS)
                  : ScriptedCluster.FETCH_TIMEOUT_MS);
          var codec = Api.forRequest(request).responseCodec();
          short maxVersion = Api.forRequest(request).maxVersion();
          ByteBuffer lookupResult =
              stockLeaderTail == null ? null : stockLeaderTail.encodeResponse(request, maxVersion);
          if (lookupResult != null) {
            ownScheduler.execute(() -> result.complete(codec.decode(lookupResult, maxVersion)));
          } else if (canReach(leader) && request instanceof OffsetForLeaderEpochRequest query) {
            new OffsetLookups(leader.getPlane().getReplicas(), Runnable::run)
                .findEpochEnds(
                    query,
                    CALLER,
                    leader.scheduler,
                    response -> {
                      ByteBuffer encoded =
                          OffsetForLeaderEpochResponseCodec.INSTANCE.encode(response, (short) 4);
                      ownScheduler.execute(() -> result.complete(codec.decode(encoded, (short) 4)));
                    });
          } else if (canReach(leader)) {
            leader.followerFetchCount++;
            Futures.handleResult(
                leader.fetch((FetchRequest) request, CALLER),
                (response, _) -> {
                  if (((FetchRequest) request).getSenderId() == id) {
                    requireNonNull(response)
                        .responses()
                        .forEach(topic -> topic.partitions().replaceAll(responseEditor));
                  }
                  ByteBuffer encoded = FetchResponseCodec.INSTANCE.encode(response, (short) 17);
                  if (canReach(leader)) {
                    ownScheduler.execute(() -> result.complete(codec.decode(encoded, (short) 17)));
                  }
                });
          }
          return result;
        }

        @Override
        public void close() {
          CompletableFuture<?> pending = lastResult;
          ownScheduler.execute(() -> pending.completeExceptionally(new IOException("Closed")));
        }
      };
    }

    private boolean canReach(ScriptedBroker leader) {
      return leader.isRunning() && !leader.isIsolated && !isDisconnected.getAsBoolean();
    }
  }
}
