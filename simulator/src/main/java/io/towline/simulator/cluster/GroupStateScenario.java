package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.share.DeleteShareGroupStateRequest;
import io.towline.protocol.message.share.DeleteShareGroupStateResponse;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.InitializeShareGroupStateResponse;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequest;
import io.towline.simulator.Scenario;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.storage.StorageSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A share group is deleted, reset and created again, while the requests between its coordinators
 * are delayed beyond their retries and the coordinators move. Members of the three group protocols
 * join and leave, and must neither share a partition nor be removed by a delayed heartbeat.
 */
public final class GroupStateScenario implements Scenario {
  private static final int ROUND_COUNT = 6;
  private static final int RECORD_COUNT = 24;
  private static final int MEMBER_COUNT = 3;

  /** Exceeds the timeout of a request between coordinators. */
  private static final int MAX_STATE_DELAY_MS = 15_000;

  /** A delayed response makes the sender repeat a request that has taken effect. */
  private static final List<Class<?>> STATE_MESSAGE_TYPES =
      List.of(
          InitializeShareGroupStateRequest.class,
          InitializeShareGroupStateResponse.class,
          DeleteShareGroupStateRequest.class,
          DeleteShareGroupStateResponse.class,
          WriteShareGroupStateRequest.class);

  private static final List<Class<?>> HEARTBEAT_TYPES =
      List.of(
          ConsumerGroupHeartbeatRequest.class,
          ShareGroupHeartbeatRequest.class,
          StreamsGroupHeartbeatRequest.class);

  @Override
  public void run(Scheduler scheduler, boolean isTracing) {
    try (var failures = new UncaughtFailures()) {
      var settings = new HashMap<>(ShareClients.drawSettings(scheduler));
      settings.put(StorageSettings.SYNC_THREADS.name(), "1");
      var cluster =
          new SimulatedCluster(
              scheduler,
              failures,
              ClusterSpec.create(1).withObservers(Collections.nCopies(3, Implementation.TOWLINE)),
              MetadataVersion.LATEST,
              settings);
      ClusterScenario.startCluster(cluster);
      OptionalWorkloads.createShareTopics(cluster);
      RecordTracker tracker = cluster.getTrackers().getFirst();
      var producer = new DataClients(cluster, tracker, 30);
      producer.start();
      ClusterProgress.waitUntil(
          cluster, "the records are written", () -> tracker.getEndOffset() >= RECORD_COUNT);
      producer.stopProducing();

      List<List<GroupMember>> groups = startMembers(cluster);
      // A simulated socket never closes, so a heartbeat that is delayed across a move runs (T-70).
      boolean movesGroups = scheduler.getRandom().nextBoolean();
      if (movesGroups) {
        repeatFault(scheduler, 10_000, () -> moveLeaders(cluster, GroupCoordinator.TOPIC));
      } else {
        repeatFault(
            scheduler,
            2_000,
            () -> delayNextMessage(cluster, HEARTBEAT_TYPES, 4 * GroupMember.TIMEOUT_MS));
      }
      repeatFault(scheduler, 10_000, () -> moveLeaders(cluster, ShareCoordinator.TOPIC));
      repeatFault(
          scheduler,
          4_000,
          () -> delayNextMessage(cluster, STATE_MESSAGE_TYPES, MAX_STATE_DELAY_MS));
      var operator = new ShareOperator(cluster, RECORD_COUNT);
      for (int round = 0; round < ROUND_COUNT; round++) {
        operator.runRound();
      }
      for (List<GroupMember> members : groups) {
        ClusterProgress.waitUntil(
            cluster,
            "each partition has a member",
            () ->
                members.stream()
                        .flatMap(member -> member.getPartitions().stream())
                        .distinct()
                        .count()
                    == cluster.getTrackers().size());
      }
    }
  }

  private static List<List<GroupMember>> startMembers(SimulatedCluster cluster) {
    var groups = new ArrayList<List<GroupMember>>();
    for (GroupMember.Protocol protocol : GroupMember.Protocol.values()) {
      var members = new ArrayList<GroupMember>();
      for (int index = 0; index < MEMBER_COUNT; index++) {
        members.add(new GroupMember(cluster, protocol, "member-" + index, members));
        members.getLast().scheduleHeartbeat();
      }
      groups.add(members);
    }
    return groups;
  }

  private static void repeatFault(Scheduler scheduler, int maxIntervalMs, Runnable fault) {
    scheduler.scheduleMs(
        scheduler.getRandom().nextInt(maxIntervalMs),
        () -> {
          fault.run();
          repeatFault(scheduler, maxIntervalMs, fault);
        });
  }

  private static void moveLeaders(SimulatedCluster cluster, String topicName) {
    cluster.getScheduler().trace(() -> "fault: the leaders of " + topicName + " move");
    LeaderRotation.rotateLeaders(
        cluster, requireNonNull(cluster.getHistory().getLatestImage().getTopic(topicName)), 1);
  }

  private static void delayNextMessage(
      SimulatedCluster cluster, List<Class<?>> types, int maxDelayMs) {
    Scheduler scheduler = cluster.getScheduler();
    SimulatedNetwork network = cluster.getQuorum().getNetwork();
    Class<?> type = scheduler.pickRandom(types);
    var isDelayed = new AtomicBoolean();
    SimulatedNetwork.BlockRule rule =
        network.block(message ->
            type.isInstance(message.body())
                && !(message.body() instanceof ShareGroupHeartbeatRequest heartbeat
                    && heartbeat.groupId().equals(ShareOperator.GROUP_ID))
                && !isDelayed.getAndSet(true));
    scheduler.scheduleMs(
        scheduler.getRandom().nextInt(maxDelayMs / 2, maxDelayMs),
        () -> {
          if (isDelayed.get()) {
            scheduler.countEvent(type.getSimpleName() + " delayed");
            scheduler.trace(() -> "fault: a delayed " + type.getSimpleName() + " arrives");
          }
          network.unblock(rule);
        });
  }
}
