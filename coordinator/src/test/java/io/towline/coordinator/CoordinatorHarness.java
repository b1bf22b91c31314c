package io.towline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.CoordinatorLog;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.RemoteClocks;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.SenderConnection;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.MetadataView;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.TransactionMarker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A coordinator with one partition, on a simulated clock and an in-memory log. */
final class CoordinatorHarness implements CoordinatorEnvironment, CoordinatorLog {
  static final String GROUP = "group";
  static final String TOPIC = "events";
  static final Uuid TOPIC_ID = new Uuid(9, 9);
  static final int PARTITION_COUNT = 6;

  private record Task(long timeMs, long sequence, Runnable action) {}

  private record HarnessWriter(long producerId, short producerEpoch, CoordinatorHarness harness)
      implements TransactionalWriter {
    @Override
    public void appendBatch(RecordBatch batch, int leaderEpoch, Consumer<ErrorCode> callback) {
      if (producerEpoch == 0) {
        throw new ApiException(ErrorCode.INVALID_PRODUCER_EPOCH);
      }
      harness.append(batch, callback);
    }
  }

  final GroupCoordinator coordinator;

  /** It uses the same log, so a test elects it in place of {@link #coordinator}. */
  final ShareCoordinator shareCoordinator;

  final MemoryPool pool = new MemoryPool(Long.MAX_VALUE);
  final ScriptedShareStates shareStates = new ScriptedShareStates();
  boolean isDeposed;
  boolean isBelowMinIsr;
  boolean isLoadStalled;
  int loadCount;
  long heapBytes = Long.MAX_VALUE;
  long maxBatchBytes = Integer.MAX_VALUE;

  /** The number of committed metadata records that the image lacks. */
  int metadataLag;

  /** The number of last batches that are above the high watermark below the minimum ISR. */
  int uncertainBatchCount;

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeMs).thenComparingLong(Task::sequence));
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<RecordBatch> committed = new ArrayList<>();
  private final List<Consumer<ErrorCode>> pendingAppends = new ArrayList<>();
  private MetadataImage image = MetadataImage.EMPTY;
  private long nowMs = 1_000_000;
  long clockErrorMs;
  long controllerClockErrorMs;
  private long stepMs;
  private long stepTimeMs;
  private long taskCount;
  private long startOffset;
  private boolean holdsAppends;

  CoordinatorHarness(String... settings) {
    var values =
        new HashMap<>(
            Map.of(
                "node.id",
                "1",
                "group.initial.rebalance.delay.ms",
                "0",
                "group.consumer.assignment.interval.ms",
                "0"));
    Arrays.stream(settings)
        .map(setting -> setting.split("=", 2))
        .forEach(pair -> values.put(pair[0], pair[1]));
    coordinator =
        new GroupCoordinator(
            new Config("test", values),
            this,
            callback -> callback.accept(image.endOffset() + metadataLag),
            pool,
            shareStates);
    shareCoordinator =
        new ShareCoordinator(
            new Config("test", values),
            this,
            callback -> callback.accept(image.endOffset() + metadataLag),
            pool);
    createTopic(GroupCoordinator.TOPIC, new Uuid(8, 8), 1);
    createTopic(TOPIC, TOPIC_ID, PARTITION_COUNT);
    failOver();
  }

  static GroupClient createClient(int version) {
    return new GroupClient(
        "client",
        "/127.0.0.1",
        (short) version,
        topics ->
            CompletableFuture.completedFuture(
                topics.stream().filter(topic -> !topic.contains("secret")).toList()));
  }

  static ErrorCode getError(CompletableFuture<?> response) {
    return response.isCompletedExceptionally()
        ? ((ApiException) response.exceptionNow()).error()
        : ErrorCode.NONE;
  }

  void createTopic(String name, Uuid topicId, int partitionCount) {
    apply(new TopicRecord(name, topicId));
    for (int index = 0; index < partitionCount; index++) {
      apply(describePartition(topicId, index).build());
    }
  }

  /**
   * Raises all epochs as {@code towline quorum recover} does, with a backup in which {@link #TOPIC}
   * has {@code partitionCount} partitions. Call it while no coordinator is loaded.
   */
  void recoverMetadata(int partitionCount, boolean addsPartitionsAgain) {
    int recoveredEpoch = 30_000_000;
    loadCount = recoveredEpoch;
    apply(new RemoveTopicRecord(TOPIC_ID));
    apply(new TopicRecord(TOPIC, TOPIC_ID));
    for (int index = 0; index < (addsPartitionsAgain ? PARTITION_COUNT : partitionCount); index++) {
      apply(
          describePartition(TOPIC_ID, index)
              .setLeaderEpoch(recoveredEpoch + 2)
              .setPartitionEpoch(index < partitionCount ? recoveredEpoch + 3 : 0)
              .build());
    }
    advance(0);
  }

  private static PartitionRecordBuilder describePartition(Uuid topicId, int index) {
    return new PartitionRecordBuilder()
        .setTopicId(topicId)
        .setPartitionId(index)
        .setReplicas(new int[] {1})
        .setIsr(new int[] {1})
        .setLeader(1);
  }

  void apply(MetadataRecord record) {
    MetadataImageBuilder builder = image.toBuilder();
    builder.replay(record);
    builder.setEndOffset(image.endOffset() + 1);
    image = builder.build();
    coordinator.handleMetadata(image);
    shareCoordinator.handleMetadata(image);
  }

  /** Replaces the coordinator's state with what a new leader loads from the log. */
  void failOver() {
    coordinator.handleElection(0, this);
    advance(0);
  }

  <T> CompletableFuture<T> run(Function<GroupShard, T> operation) {
    return runDeferred(shard -> CompletableFuture.completedFuture(operation.apply(shard)));
  }

  /** Opens a connection that is newer than all others, for heartbeats of {@code api}. */
  RequestOrder.Origin openHeartbeatConnection(ApiKey api) {
    advance(1);
    var connection =
        new SenderConnection(nowMs, SenderConnection.NO_CORRELATION_ID, () -> true, () -> {});
    return new RequestOrder.Origin("member", connection, api, 0, true, false);
  }

  <T> CompletableFuture<T> runDeferred(Function<GroupShard, CompletableFuture<T>> operation) {
    return submitOperation(Coordinator.Access.WRITE, operation);
  }

  private <T> CompletableFuture<T> submitOperation(
      Coordinator.Access access, Function<GroupShard, CompletableFuture<T>> operation) {
    CompletableFuture<T> response = coordinator.runDeferred(GROUP, access, operation);
    advance(0);
    return response;
  }

  CompletableFuture<List<ErrorCode>> commit(
      String memberId, int epoch, int partition, long offset) {
    var topic =
        new OffsetCommitRequest.Topic(
            TOPIC,
            TOPIC_ID,
            List.of(new OffsetCommitRequest.Partition(partition, offset, -1, null)));
    return run(shard ->
        shard.commitOffsets(
            new OffsetCommitRequest(GROUP, epoch, memberId, null, -1, List.of(topic)), (short) 9));
  }

  /** Writes a pending offset, in a transaction of {@code producerId}. */
  CompletableFuture<List<ErrorCode>> commitInTransaction(
      OffsetCommitRequest request, long producerId, int producerEpoch) {
    return run(shard ->
        shard.commitInTransaction(
            request, new HarnessWriter(producerId, (short) producerEpoch, this)));
  }

  void writeMarker(int producerId, boolean isCommit) {
    RecordBatch marker = new TransactionMarker(isCommit, 0).buildBatch(producerId, (short) 1, 0);
    assertThat(
            run(shard -> {
              shard.endTransaction(producerId, isCommit, (_, callback) -> append(marker, callback));
              return true;
            }))
        .isCompleted();
  }

  CompletableFuture<Long> fetchOffset() {
    var request =
        new OffsetFetchRequest.Group(
            GROUP,
            null,
            -1,
            List.of(new OffsetFetchRequest.Topic(TOPIC, Uuid.ZERO, new int[] {0})));
    return submitOperation(
        Coordinator.Access.READ,
        shard ->
            CompletableFuture.completedFuture(
                shard
                    .fetchOffsets(request, false, createClient(9))
                    .getFirst()
                    .partitions()
                    .getFirst()
                    .committedOffset()));
  }

  /** Commits a record as another coordinator would, for the next load. Null is a tombstone. */
  <K, V> void writeRecord(RecordType<K, V> type, K key, V value) {
    committed.add(
        RecordBatch.wrap(
            new RecordBatchBuilder()
                .append(nowMs, type.encodeKey(key), value == null ? null : type.encodeValue(value))
                .build(0, 0)));
  }

  /** Returns the live values of {@code type} in the log, including those of open transactions. */
  <K, V> List<V> readValues(RecordType<K, V> type) {
    var records = new LatestRecords();
    committed.forEach(records::addBatch);
    var values = new ArrayList<V>();
    records.forEach(type, (_, value) -> values.add(value));
    records.forEachPending(type, (_, _, value) -> values.add(value));
    return values;
  }

  List<RecordBatch> getBatches() {
    return committed;
  }

  void holdAppends() {
    holdsAppends = true;
  }

  void releaseAppends(ErrorCode outcome) {
    holdsAppends = false;
    pendingAppends.forEach(append -> append.accept(outcome));
    pendingAppends.clear();
    advance(0);
  }

  void advance(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!tasks.isEmpty() && tasks.peek().timeMs <= endMs) {
      nowMs = tasks.peek().timeMs;
      tasks.remove().action.run();
    }
    nowMs = endMs;
  }

  @Override
  public int leaderEpoch() {
    return loadCount;
  }

  @Override
  public long getEndOffset() {
    return startOffset + committed.stream().mapToLong(RecordBatch::recordCount).sum();
  }

  @Override
  public void deleteRecordsBefore(long offset) {
    while (startOffset < offset) {
      startOffset += committed.removeFirst().recordCount();
    }
  }

  @Override
  public long getMaxBatchBytes() {
    return maxBatchBytes;
  }

  @Override
  public boolean isBelowMinIsr() {
    return isBelowMinIsr;
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    awaitFollowers(
        outcome -> execute(() -> callback.accept(outcome == ErrorCode.NONE && !isDeposed)));
  }

  @Override
  public void load(Consumer<Contents> callback) {
    loadCount++;
    if (isLoadStalled) {
      return;
    }
    LatestRecords records =
        (image.getTopic(ShareCoordinator.TOPIC) == null ? coordinator : shareCoordinator)
            .createRecords();
    int certainCount = committed.size() - (isBelowMinIsr ? uncertainBatchCount : 0);
    committed.subList(0, certainCount).forEach(records::addBatch);
    committed.subList(certainCount, committed.size()).forEach(records::addUncertainBatch);
    var contents = new Contents(records, certainCount == committed.size());
    execute(() -> callback.accept(contents));
  }

  @Override
  public void append(RecordBatch batch, Consumer<ErrorCode> callback) {
    if (isBelowMinIsr) {
      throw new ApiException(ErrorCode.NOT_ENOUGH_REPLICAS);
    }
    batch.setLeaderEpoch(leaderEpoch());
    Consumer<ErrorCode> completion =
        outcome -> {
          if (outcome == ErrorCode.NONE) {
            committed.add(batch);
          }
          execute(() -> callback.accept(outcome));
        };
    awaitFollowers(completion);
  }

  private void awaitFollowers(Consumer<ErrorCode> completion) {
    if (holdsAppends) {
      pendingAppends.add(completion);
    } else {
      completion.accept(ErrorCode.NONE);
    }
  }

  @Override
  public boolean tryExecute(Runnable task) {
    schedule(task, 0);
    return true;
  }

  @Override
  public Runnable schedule(Runnable task, long delayMs) {
    var entry = new Task(nowMs + delayMs, taskCount++, task);
    tasks.add(entry);
    return () -> tasks.remove(entry);
  }

  @Override
  public long getNowMs() {
    return nowMs;
  }

  @Override
  public long getWallClockMs() {
    return nowMs + clockErrorMs;
  }

  @Override
  public RemoteClocks getRemoteClocks() {
    return new RemoteClocks() {
      @Override
      public long getEarliestTimeMs() {
        return nowMs + controllerClockErrorMs;
      }

      @Override
      public long getExpiryTimeMs(long retentionMs, long timestampMs) {
        return getEarliestTimeMs() - (nowMs - stepTimeMs <= retentionMs ? stepMs : 0);
      }
    };
  }

  /** Steps the one clock of a host that also has the controller. */
  public void stepSharedClock(long deltaMs) {
    clockErrorMs += deltaMs;
    controllerClockErrorMs += deltaMs;
    stepMs = deltaMs;
    stepTimeMs = nowMs;
  }

  @Override
  public long getHeapBytes() {
    return heapBytes;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public MetadataView getMetadata() {
    return image;
  }
}
