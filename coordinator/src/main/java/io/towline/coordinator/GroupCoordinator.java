package io.towline.coordinator;

import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.message.group.ListGroupsResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes each group's operations to the partition that holds it, among those that this broker
 * leads. Any thread may call it; all state lives on the environment's thread. Futures fail only
 * with {@link ApiException}.
 */
public final class GroupCoordinator {
  public static final String TOPIC = "__consumer_offsets";

  private static final Logger LOG = LoggerFactory.getLogger(GroupCoordinator.class);
  private static final long RELOAD_DELAY_MS = 500;

  /** Whether an operation may write records. Only reads are served below the minimum ISR. */
  public enum Access {
    READ,
    WRITE
  }

  /** A partition that this broker leads. It has no runtime while it loads. */
  private static final class LedPartition {
    final CoordinatorLog log;
    @Nullable ShardRuntime runtime;

    LedPartition(CoordinatorLog log) {
      this.log = log;
    }
  }

  private final Config config;
  private final CoordinatorEnvironment environment;
  private final Map<Integer, LedPartition> partitions = new TreeMap<>();
  private final GroupMemory memory;

  public GroupCoordinator(Config config, CoordinatorEnvironment environment, MemoryPool pool) {
    this.config = config;
    this.environment = environment;
    memory = new GroupMemory(config, pool, environment::getNowMs, this::estimateBytes);
  }

  /** Returns the partition of a group, as stock brokers and clients compute it. */
  public static int getPartitionIndex(String groupId, int partitionCount) {
    int hash = groupId.hashCode();
    return (hash == Integer.MIN_VALUE ? 0 : Math.abs(hash)) % partitionCount;
  }

  /** Starts loading a partition for a new leader epoch. */
  public void handleElection(int partitionIndex, CoordinatorLog log) {
    environment.execute(() -> {
      unloadPartition(partitionIndex);
      var partition = new LedPartition(log);
      partitions.put(partitionIndex, partition);
      loadPartition(partitionIndex, partition);
    });
  }

  public void handleResignation(int partitionIndex) {
    environment.execute(() -> unloadPartition(partitionIndex));
  }

  /**
   * Runs an operation on the partition of {@code groupId}. Its result may wait for other members.
   */
  public <T> CompletableFuture<T> runDeferred(
      String groupId, Access access, Function<GroupShard, CompletableFuture<T>> operation) {
    var response = new CompletableFuture<T>();
    environment.execute(() -> {
      Topic topic = environment.getMetadata().getTopic(TOPIC);
      runOn(
          topic == null ? null : partitions.get(getPartitionIndex(groupId, topic.partitionCount())),
          access,
          operation,
          response);
    });
    return response;
  }

  /**
   * Lists the groups of the partitions {@code indexes}, and fails unless all are led and loaded.
   */
  public CompletableFuture<List<ListGroupsResponse.Group>> listGroups(List<Integer> indexes) {
    return CompletableFuture.completedFuture(partitions)
        .thenComposeAsync(
            led -> {
              CompletableFuture<List<ListGroupsResponse.Group>> all =
                  CompletableFuture.completedFuture(List.of());
              if (!led.keySet().containsAll(indexes)) {
                throw new ApiException(ErrorCode.NOT_COORDINATOR);
              }
              for (int index : indexes) {
                var groups = new CompletableFuture<List<ListGroupsResponse.Group>>();
                runOn(
                    led.get(index),
                    Access.READ,
                    shard -> CompletableFuture.completedFuture(shard.listGroups()),
                    groups);
                all =
                    all.thenCombine(
                        groups,
                        (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
              }
              return all;
            },
            environment);
  }

  private static <T> void runOn(
      @Nullable LedPartition partition,
      Access access,
      Function<GroupShard, CompletableFuture<T>> operation,
      CompletableFuture<T> response) {
    if (partition != null && partition.runtime != null) {
      partition.runtime.run(access, operation, response);
    } else {
      response.completeExceptionally(
          new ApiException(
              partition == null
                  ? ErrorCode.NOT_COORDINATOR
                  : ErrorCode.COORDINATOR_LOAD_IN_PROGRESS));
    }
  }

  private long estimateBytes() {
    return partitions.values().stream()
        .mapToLong(partition -> partition.runtime == null ? 0 : partition.runtime.estimateBytes())
        .sum();
  }

  private void loadPartition(int partitionIndex, LedPartition partition) {
    if (partitions.get(partitionIndex) != partition) {
      return;
    }
    partition.log.load(contents -> {
      if (partitions.get(partitionIndex) != partition) {
        return;
      }
      try {
        partition.runtime =
            new ShardRuntime(
                config,
                environment,
                memory,
                partition.log,
                contents,
                reason -> reloadPartition(partitionIndex, partition, reason));
      } catch (MalformedInputException e) {
        // Serving without a record could hand a consumer an older offset than it committed.
        LOG.error(
            "The groups of {}-{} are unavailable: a record is malformed: {}",
            TOPIC,
            partitionIndex,
            e.getMessage());
      }
    });
  }

  private void reloadPartition(int partitionIndex, LedPartition partition, String reason) {
    LOG.info("Reloading the groups of {}-{}: {}", TOPIC, partitionIndex, reason);
    partition.runtime = null;
    environment.schedule(RELOAD_DELAY_MS, () -> loadPartition(partitionIndex, partition));
  }

  private void unloadPartition(int partitionIndex) {
    LedPartition partition = partitions.remove(partitionIndex);
    if (partition != null && partition.runtime != null) {
      partition.runtime.close(ErrorCode.NOT_COORDINATOR);
    }
  }
}
