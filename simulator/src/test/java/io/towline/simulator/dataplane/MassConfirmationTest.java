package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.leader.ConfirmedLeaders;
import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.RegisterControllerRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader confirms many partitions at once while one of their followers is down. */
class MassConfirmationTest {
  private static final int PARTITION_COUNT = 120;

  private final ScriptedCluster cluster;
  private final ScriptedBroker leader;
  private final List<PartitionReplica> replicas;
  private final List<CompletableFuture<Boolean>> metadataChecks = new ArrayList<>();
  private int alterPartitionCount;

  MassConfirmationTest() throws IOException {
    cluster = ScriptedCluster.createWithTopic(PARTITION_COUNT);
    leader = cluster.getBroker(1);
    replicas = IntStream.range(0, PARTITION_COUNT).mapToObj(leader::getReplica).toList();
    cluster.runFor(3_000);
    cluster.getBroker(3).losePower();
    cluster.alterPartitionListener = _ -> alterPartitionCount++;
    leader.metadataCheck =
        () -> {
          metadataChecks.add(new CompletableFuture<>());
          return metadataChecks.getLast();
        };
  }

  @Test
  void oneReadIndexConfirmsEveryPartitionThatKeptItsLeader() {
    registerTowlineController();
    var result = confirmReplicas();
    assertThat(result).isNotDone();

    cluster.electLeader(2, 1, 2);
    metadataChecks.getFirst().complete(true);
    ConfirmedLeaders confirmed = cluster.awaitResponse(result);

    assertThat(replicas)
        .filteredOn(replica -> confirmed.contains(replica, 0))
        .isEqualTo(replicas.subList(1, PARTITION_COUNT));
    assertThat(metadataChecks).hasSize(1);
    assertThat(alterPartitionCount).isZero();
  }

  @Test
  void outdatedMetadataConfirmsNothing() {
    registerTowlineController();
    leader.metadataCheck = () -> CompletableFuture.completedFuture(false);
    var result = confirmReplicas();
    cluster.runFor(LeadershipConfirmer.TIMEOUT_MS);

    assertThat(cluster.awaitResponse(result).epochs()).isEmpty();
  }

  @Test
  void stockControllersGetAProbe() {
    assertThat(cluster.awaitResponse(confirmReplicas()).epochs()).containsOnlyKeys(replicas);
    assertThat(metadataChecks).isEmpty();
    assertThat(alterPartitionCount).isOne();
  }

  private void registerTowlineController() {
    cluster.applyRecord(
        new RegisterControllerRecord(
            9,
            IncarnationIds.generateWithLeases(new SplittableRandom(1)),
            false,
            List.of(),
            PeerCapabilities.listControllerFeatures(600)));
  }

  /** Returns the result once the leader has stopped waiting for the follower. */
  private CompletableFuture<ConfirmedLeaders> confirmReplicas() {
    var result = new CompletableFuture<ConfirmedLeaders>();
    leader
        .getPlane()
        .getReplicas()
        .getConfirmer()
        .confirm(new LinkedHashSet<>(replicas), Runnable::run, result::complete);
    cluster.runFor(200);
    return result;
  }
}
