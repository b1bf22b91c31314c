package io.towline.broker.coordinator;

import io.towline.broker.manager.DataPlane;
import io.towline.broker.partition.LeadershipListener;
import io.towline.broker.partition.PartitionReplica;
import io.towline.config.concurrent.ForwardingScheduler;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.RemoteClocks;
import io.towline.metadata.MetadataImage;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs a coordinator on {@code scheduler}, over this broker's replicas of its topic.
 *
 * @param loader reads a partition after an election
 */
public record CoordinatorThread(
    Scheduler scheduler,
    Executor loader,
    RandomGenerator random,
    Supplier<MetadataImage> images,
    RemoteClocks remoteClocks)
    implements CoordinatorEnvironment, ForwardingScheduler {
  /**
   * Makes {@code coordinator} load the partitions that {@code plane} leads. Call it before any
   * metadata is applied.
   */
  public void attachCoordinator(Coordinator<?> coordinator, DataPlane plane, int appendTimeoutMs) {
    plane.addLeadershipListener(
        new LeadershipListener() {
          @Override
          public void handleElection(PartitionReplica replica, int leaderEpoch) {
            if (replica.getTopic().equals(coordinator.getTopicName())) {
              coordinator.handleElection(
                  replica.getId().index(),
                  new ReplicaCoordinatorLog(
                      replica,
                      leaderEpoch,
                      plane.getReplicas().getConfirmer(),
                      appendTimeoutMs,
                      scheduler,
                      loader,
                      coordinator::createRecords));
            }
          }

          @Override
          public void handleResignation(PartitionReplica replica) {
            if (replica.getTopic().equals(coordinator.getTopicName())) {
              coordinator.handleResignation(replica.getId().index());
            }
          }
        });
  }

  @Override
  public RemoteClocks getRemoteClocks() {
    return remoteClocks;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public MetadataImage getMetadata() {
    return images.get();
  }
}
