package io.towline.coordinator.shard;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.record.LatestRecords;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes the operations on a key, such as a group id, to the partition that holds it, among those
 * that this broker leads. Any thread may call it; all state lives on the environment's thread.
 * Futures fail only with {@link ApiException}.
 *
 * @param <S> the state machine of a partition
 */
public class Coordinator<S extends Shard> {

  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  /** The FIN of an abandoned connection follows its last request within a round trip. */
  private static final long HOLD_MS = 1_000;

  private static final long RELOAD_DELAY_MS = 500;
  private static final long MEMORY_RETRY_DELAY_MS = 2_000;
  private static final long LOAD_WAIT_MS = 1_000;
  private static final long LOAD_POLL_INTERVAL_MS = 50;

  /** Whether an operation may write records. Only reads are served below the minimum ISR. */
  public enum Access {
    READ,
    WRITE
  }

  /** A partition that this broker leads. It has no runtime while it loads. */
  private final class LedPartition {
    final CoordinatorLog log;
    final RequestOrder order;
    @Nullable ShardRuntime<S> runtime;

    /** The keys that a read-only runtime may know in an outdated state. */
    Set<String> uncertainKeys = Set.of();

    boolean hasLoggedDeferral;

    LedPartition(CoordinatorLog log, RequestOrder order) {
      this.order = order;
      this.log = log;
    }
  }

  private final String topicName;
  private final BiFunction<ShardContext, LatestRecords, S> shardFactory;
  private final Config config;
  private final CoordinatorEnvironment environment;
  private final Map<Integer, LedPartition> partitions = new TreeMap<>();
  private final StateMemory memory;
  private final BackgroundTasks backgroundTasks;

  protected Coordinator(
      String topicName,
      BiFunction<ShardContext, LatestRecords, S> shardFactory,
      Config config,
      CoordinatorEnvironment environment,
      Setting<Long> memoryLimit,
      MemoryPool pool) {
    this.topicName = topicName;
    this.shardFactory = shardFactory;
    this.config = config;
    this.environment = environment;
    backgroundTasks = new BackgroundTasks(environment);
    memory =
        new StateMemory(
            config,
            memoryLimit,
            pool,
            environment,
            () -> sumRuntimes(ShardRuntime::estimateBytes),
            this::computeLedFraction);
  }

  /** Returns the partition of {@code key}, as stock brokers and clients compute it. */
  public static int getPartitionIndex(String key, int partitionCount) {
    int hash = key.hashCode();
    return (hash == Integer.MIN_VALUE ? 0 : Math.abs(hash)) % partitionCount;
  }

  /** Repeats {@code step} among the {@link BackgroundTasks} until it returns false. */
  public CompletableFuture<Boolean> runInBackground(BooleanSupplier step) {
    var completion = new CompletableFuture<Boolean>();
    environment.execute(() ->
        backgroundTasks.addTask(() -> {
          boolean isRunning = step.getAsBoolean();
          if (!isRunning) {
            completion.complete(true);
          }
          return isRunning;
        }));
    return completion;
  }

  /** Returns an empty collector for the records of one partition. Any thread may use it. */
  public LatestRecords createRecords() {
    return new LatestRecords();
  }

  public String getTopicName() {
    return topicName;
  }

  /** Starts loading a partition for a new leader epoch. */
  public void handleElection(int partitionIndex, CoordinatorLog log) {
    environment.execute(() -> {
      LedPartition previous = partitions.get(partitionIndex);
      unloadPartition(partitionIndex);
      var partition =
          new LedPartition(
              log,
              previous != null && log.leaderEpoch() <= previous.log.leaderEpoch() + 1
                  ? previous.order
                  : new RequestOrder(log.leaderEpoch(), environment.getNowMs()));
      partitions.put(partitionIndex, partition);
      loadPartition(partitionIndex, partition);
    });
  }

  public void handleResignation(int partitionIndex) {
    environment.execute(() -> unloadPartition(partitionIndex));
  }

  /**
   * Runs an operation on the partition of {@code key}. Its result may wait for later operations.
   */
  public <T> CompletableFuture<T> runDeferred(
      String key, Access access, Function<S, CompletableFuture<T>> operation) {
    var response = new CompletableFuture<T>();
    environment.execute(() -> runOn(findPartition(key), key, access, operation, response));
    return response;
  }

  /**
   * Like {@link #runDeferred}, for a request whose clients do not handle
   * COORDINATOR_LOAD_IN_PROGRESS. It waits briefly for a load, and then fails with
   * COORDINATOR_NOT_AVAILABLE.
   */
  public <T> CompletableFuture<T> runAfterLoad(
      String key, Access access, Function<S, CompletableFuture<T>> operation) {
    var response = new CompletableFuture<T>();
    environment.execute(() ->
        pollLoad(
            key,
            environment.getNowMs() + LOAD_WAIT_MS,
            response,
            partition -> runOn(partition, key, access, operation, response)));
    return response;
  }

  private void pollLoad(
      String key,
      long deadlineMs,
      CompletableFuture<?> response,
      Consumer<@Nullable LedPartition> task) {
    LedPartition partition = findPartition(key);
    if (partition == null || partition.runtime != null) {
      task.accept(partition);
    } else if (environment.getNowMs() >= deadlineMs) {
      response.completeExceptionally(new ApiException(ErrorCode.COORDINATOR_NOT_AVAILABLE));
    } else {
      environment.schedule(() -> pollLoad(key, deadlineMs, response, task), LOAD_POLL_INTERVAL_MS);
    }
  }

  /**
   * Runs an operation that may write, if the partition's {@link RequestOrder} admits {@code origin}
   * or that is null.
   */
  public <T> CompletableFuture<T> runInOrder(
      String key,
      RequestOrder.@Nullable Origin origin,
      Function<S, CompletableFuture<T>> operation) {
    return origin == null
        ? runDeferred(key, Access.WRITE, operation)
        : runInOrder(key, origin, (_, order) -> order.admitRequest(origin), operation);
  }

  /** Runs an operation that may write, if {@code check} admits {@code origin}. */
  public <T> CompletableFuture<T> runInOrder(
      String key,
      RequestOrder.Origin origin,
      BiFunction<S, RequestOrder, RequestOrder.Decision> check,
      Function<S, CompletableFuture<T>> operation) {
    var response = new CompletableFuture<T>();
    environment.execute(
        () -> checkOrder(key, origin, check, operation, response, /* wasHeld= */ false));
    return response;
  }

  private <T> void checkOrder(
      String key,
      RequestOrder.Origin origin,
      BiFunction<S, RequestOrder, RequestOrder.Decision> check,
      Function<S, CompletableFuture<T>> operation,
      CompletableFuture<T> response,
      boolean wasHeld) {
    if (wasHeld && !origin.connection().isOpen()) {
      response.completeExceptionally(new ApiException(ErrorCode.NOT_COORDINATOR));
      return;
    }
    LedPartition partition = findPartition(key);
    RequestOrder.Decision decision =
        partition == null || partition.runtime == null
            ? RequestOrder.Decision.ADMIT
            : check.apply(partition.runtime.getShard(), partition.order);
    long nowMs = environment.getNowMs();
    switch (decision) {
      case ADMIT -> runOn(partition, key, Access.WRITE, operation, response);
      case REFUSE ->
          response.completeExceptionally(
              new ApiException(origin.connection().refuseRequest(origin.api(), nowMs)));
      case HOLD -> {
        if (!wasHeld) {
          environment.schedule(
              () -> checkOrder(key, origin, check, operation, response, /* wasHeld= */ true),
              HOLD_MS);
        } else {
          origin.connection().confirmClient(nowMs);
          checkOrder(key, origin, check, operation, response, /* wasHeld= */ false);
        }
      }
    }
  }

  /** Runs an operation that may write on the partition {@code partitionIndex}. */
  public <T> CompletableFuture<T> runOnPartition(int partitionIndex, Function<S, T> operation) {
    var response = new CompletableFuture<T>();
    environment.execute(() ->
        runOn(
            partitions.get(partitionIndex),
            null,
            Access.WRITE,
            operation.andThen(CompletableFuture::completedFuture),
            response));
    return response;
  }

  /**
   * Concatenates what {@code query} returns for the partitions {@code indexes}, and fails unless
   * all are led and loaded.
   */
  public <T> CompletableFuture<List<T>> collectAll(
      List<Integer> indexes, Function<S, List<T>> query) {
    return CompletableFuture.completedFuture(partitions)
        .thenComposeAsync(
            led -> {
              CompletableFuture<List<T>> all = CompletableFuture.completedFuture(List.of());
              if (!led.keySet().containsAll(indexes)) {
                throw new ApiException(ErrorCode.NOT_COORDINATOR);
              }
              for (int index : indexes) {
                var results = new CompletableFuture<List<T>>();
                runOn(
                    led.get(index),
                    null,
                    Access.READ,
                    shard -> CompletableFuture.completedFuture(query.apply(shard)),
                    results);
                all =
                    all.thenCombine(
                        results,
                        (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
              }
              return all;
            },
            environment);
  }

  /** Applies {@code query} to the loaded partitions, whose state may be uncommitted or outdated. */
  protected <T> CompletableFuture<T> inspectShards(Function<List<S>, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(listShards()), environment);
  }

  /** Passes the loaded partitions to {@code visitor}, on the coordinator's thread. */
  protected void visitShards(Consumer<S> visitor) {
    environment.execute(() -> listShards().forEach(visitor));
  }

  private List<S> listShards() {
    var shards = new ArrayList<S>();
    for (LedPartition partition : partitions.values()) {
      if (partition.runtime != null) {
        shards.add(partition.runtime.getShard());
      }
    }
    return shards;
  }

  private @Nullable LedPartition findPartition(String key) {
    Topic topic = environment.getMetadata().getTopic(topicName);
    return topic == null ? null : partitions.get(getPartitionIndex(key, topic.partitionCount()));
  }

  /** {@code key} is null for an operation on the whole partition. */
  private <T> void runOn(
      @Nullable LedPartition partition,
      @Nullable String key,
      Access access,
      Function<S, CompletableFuture<T>> operation,
      CompletableFuture<T> response) {
    if (partition != null && partition.runtime != null) {
      if (key == null
          ? partition.uncertainKeys.isEmpty()
          : !partition.uncertainKeys.contains(key)) {
        partition.runtime.run(access, operation, response);
      } else {
        response.completeExceptionally(
            new ApiException(
                ErrorCode.COORDINATOR_NOT_AVAILABLE,
                "The previous coordinator's last change cannot be committed below min.insync.replicas"));
      }
    } else if (partition == null) {
      response.completeExceptionally(new ApiException(ErrorCode.NOT_COORDINATOR));
    } else {
      // The load of a deposed leader never ends, and clients wait for a load on the same broker.
      partition.log.confirmLeadership(isConfirmed ->
          response.completeExceptionally(
              new ApiException(
                  isConfirmed
                      ? ErrorCode.COORDINATOR_LOAD_IN_PROGRESS
                      : ErrorCode.NOT_COORDINATOR)));
    }
  }

  private long sumRuntimes(ToLongFunction<ShardRuntime<S>> measure) {
    return partitions.values().stream()
        .mapToLong(
            partition -> partition.runtime == null ? 0 : measure.applyAsLong(partition.runtime))
        .sum();
  }

  /**
   * Returns the led fraction of the partitions that this broker stores. It is at least that of
   * balanced leaderships, so that a returning broker admits what it will admit later.
   */
  private double computeLedFraction() {
    Topic topic = environment.getMetadata().getTopic(topicName);
    int brokerId = config.get(NodeSettings.NODE_ID);
    int storedCount = 0;
    int replicaCount = 0;
    for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
      Partition partition = topic.getPartition(index);
      if (partition != null && partition.hasReplica(brokerId)) {
        storedCount++;
        replicaCount += partition.replicas().length;
      }
    }
    return storedCount <= partitions.size()
        ? 1
        : Math.max((double) partitions.size() / storedCount, (double) storedCount / replicaCount);
  }

  /** Returns whether the load may proceed, and schedules another one if only memory is lacking. */
  private boolean admitLoad(int partitionIndex, LedPartition partition) {
    if (partitions.get(partitionIndex) != partition) {
      return false;
    }
    if (memory.canLoadPartition()) {
      return true;
    }
    if (!partition.hasLoggedDeferral) {
      partition.hasLoggedDeferral = true;
      LOG.error(
          "The coordinator of {}-{} is unavailable: the loaded state exceeds half of heapBytes={}. Move leaderships of that topic to other brokers, or raise the heap",
          topicName,
          partitionIndex,
          environment.getHeapBytes());
    }
    environment.schedule(() -> loadPartition(partitionIndex, partition), MEMORY_RETRY_DELAY_MS);
    return false;
  }

  private void loadPartition(int partitionIndex, LedPartition partition) {
    if (!admitLoad(partitionIndex, partition)) {
      return;
    }
    partition.order.recordLoadStart(environment.getNowMs());
    partition.log.load(contents -> {
      if (!admitLoad(partitionIndex, partition)) {
        return;
      }
      partition.uncertainKeys = contents.records().getUncertainNames();
      try {
        partition.runtime =
            new ShardRuntime<>(
                shardFactory,
                config,
                environment,
                memory,
                backgroundTasks,
                partition.log,
                contents,
                partition.order,
                () -> sumRuntimes(ShardRuntime::getUncommittedBytes),
                reason -> reloadPartition(partitionIndex, partition, reason));
        memory.recordLoad(partition.runtime.estimateBytes());
      } catch (MalformedInputException e) {
        // Serving without a record could return an older offset, or revive a fenced producer.
        LOG.error(
            "The coordinator of {}-{} is unavailable: a record is malformed: {}",
            topicName,
            partitionIndex,
            e.getMessage());
      }
    });
  }

  private void reloadPartition(int partitionIndex, LedPartition partition, String reason) {
    LOG.info("Reloading the coordinator of {}-{}: {}", topicName, partitionIndex, reason);
    if (partition.runtime != null) {
      memory.release(partition.runtime.estimateBytes());
    }
    partition.runtime = null;
    environment.schedule(() -> loadPartition(partitionIndex, partition), RELOAD_DELAY_MS);
  }

  private void unloadPartition(int partitionIndex) {
    LedPartition partition = partitions.remove(partitionIndex);
    memory.scheduleMeasurement();
    if (partition != null && partition.runtime != null) {
      memory.release(partition.runtime.estimateBytes());
      partition.runtime.close(ErrorCode.NOT_COORDINATOR);
    }
  }
}
