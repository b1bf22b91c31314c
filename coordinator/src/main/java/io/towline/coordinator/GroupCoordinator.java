package io.towline.coordinator;

import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.metadata.TopicNames;
import java.util.concurrent.CompletableFuture;

/**
 * Coordinates the groups in the partitions of {@code __consumer_offsets} that this broker leads.
 */
public final class GroupCoordinator extends Coordinator<GroupShard> {
  public static final String TOPIC = TopicNames.CONSUMER_OFFSETS;

  public GroupCoordinator(Config config, CoordinatorEnvironment environment, MemoryPool pool) {
    super(TOPIC, GroupShard::new, config, environment, GroupSettings.MEMORY_BYTES, pool);
  }

  public CompletableFuture<GroupCounts> countGroups() {
    return inspectShards(GroupCounts::countGroups);
  }
}
