package io.towline.coordinator.transaction;

import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.metadata.TopicNames;

/**
 * Coordinates the transactional ids in the partitions of {@code __transaction_state} that this
 * broker leads.
 */
public final class TransactionCoordinator extends Coordinator<TransactionShard> {
  public static final String TOPIC = TopicNames.TRANSACTION_STATE;

  public TransactionCoordinator(
      Config config, CoordinatorEnvironment environment, ClusterAccess cluster, MemoryPool pool) {
    super(
        TOPIC,
        (context, records) -> new TransactionShard(context, cluster, records),
        config,
        environment,
        TransactionSettings.MEMORY_BYTES,
        pool);
  }
}
