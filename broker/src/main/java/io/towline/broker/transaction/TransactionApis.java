package io.towline.broker.transaction;

import io.towline.broker.coordinator.CoordinatorListings;
import io.towline.broker.coordinator.CoordinatorLookup;
import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.metadata.TopicNameCheck;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.produce.ProducerIdAllocator;
import io.towline.broker.produce.TransactionVerifier;
import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.transaction.ClusterAccess;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.coordinator.transaction.TransactionShard;
import io.towline.network.ApiRegistry;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a broker's transaction coordinator and serves its APIs. */
public final class TransactionApis {
  private static final int APPEND_TIMEOUT_MS = 30_000;

  private final PartitionAdditions additions;
  private final TransactionVerifier verifier;
  private final CoordinatorListings<TransactionShard> listings;

  /** {@code metadataBarrier} waits until {@code plane} has applied all that is committed. */
  public TransactionApis(
      Config config,
      CoordinatorThread thread,
      MemoryPool pool,
      DataPlane plane,
      ClusterAccess cluster,
      TopicNameCheck nameCheck,
      Supplier<CompletableFuture<Void>> metadataBarrier) {
    LocalBroker broker = plane.getReplicas().getBroker();
    var coordinator = new TransactionCoordinator(config, thread, cluster, pool);
    thread.attachCoordinator(coordinator, plane, APPEND_TIMEOUT_MS);
    additions = new PartitionAdditions(coordinator, thread.images(), nameCheck);
    verifier = new CoordinatorVerifier(broker.getId(), plane.getPeers(), additions);
    plane.setTransactionVerifier(verifier);
    listings = new CoordinatorListings<>(coordinator, plane, thread.scheduler(), metadataBarrier);
  }

  public TransactionVerifier getVerifier() {
    return verifier;
  }

  /** {@code producerIds} serves the producers that have no transactional id. */
  public void registerApis(
      ApiRegistry registry, ProducerIdAllocator producerIds, CoordinatorLookup lookup) {
    new ProducerHandlers(additions.coordinator(), additions, producerIds, lookup)
        .registerApis(registry);
    new DescribeTransactionsHandler(additions.coordinator()).registerApis(registry);
    registry.register(
        ListTransactionsRequest.class,
        new ListTransactionsHandler(additions.coordinator(), listings)::handle);
  }

  public CoordinatorListings<TransactionShard> getListings() {
    return listings;
  }
}
