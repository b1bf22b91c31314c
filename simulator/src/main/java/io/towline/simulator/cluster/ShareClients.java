package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.coordinator.sharestate.ShareSettings;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DescribeShareGroupOffsetsRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A share group on the data topic: its membership, its consumers, and a reader of its offsets. */
final class ShareClients {
  static final String GROUP_ID = "workers";

  private static final int COORDINATOR_PARTITION_COUNT = 3;
  private static final int CONSUMERS_PER_PARTITION = 3;
  private static final int INTERVAL_MS = 300;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final List<ShareHistory> histories;
  private final long[] storedStartOffsets;
  private final BitSet assignedIndexes = new BitSet();

  ShareClients(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    histories =
        IntStream.range(0, cluster.getTrackers().size()).mapToObj(ShareHistory::new).toList();
    storedStartOffsets = new long[histories.size()];
  }

  /** No record reaches the delivery limit, so each must be processed. */
  static Map<String, String> drawSettings(Scheduler scheduler) {
    return Map.of(
        ShareSettings.PRUNE_RECORD_COUNT.name(),
        Long.toString(scheduler.drawLogUniform(5, 500)),
        ShareSettings.UPDATES_PER_SNAPSHOT.name(),
        Long.toString(scheduler.drawLogUniform(1, 50)),
        ShareSettings.WRITE_TIMEOUT_MS.name(),
        Long.toString(scheduler.drawLogUniform(500, 5_000)),
        "group.share.record.lock.duration.ms",
        Long.toString(scheduler.drawLogUniform(1_000, 5_000)),
        "group.share.delivery.count.limit",
        "1000");
  }

  static List<CreateTopicsRequest.Topic> listTopics() {
    return Stream.of(GroupCoordinator.TOPIC, ShareCoordinator.TOPIC)
        .map(name ->
            new CreateTopicsRequest.Topic(
                name,
                COORDINATOR_PARTITION_COUNT,
                (short) 3,
                List.of(),
                List.of(new CreateTopicsRequest.ConfigEntry("retention.ms", "-1"))))
        .toList();
  }

  static QuorumNode pickGroupCoordinator(SimulatedCluster cluster, String groupId) {
    return cluster.pickLeader(
        new PartitionId(
            requireNonNull(cluster.getHistory().getLatestImage().getTopic(GroupCoordinator.TOPIC))
                .id(),
            Coordinator.getPartitionIndex(groupId, COORDINATOR_PARTITION_COUNT)));
  }

  /** The group starts at offset 0, or wherever each partition's leader puts {@code latest}. */
  void start() {
    if (scheduler.getRandom().nextBoolean()) {
      resetOffsets();
    } else {
      sendHeartbeat(ShareGroupHeartbeatRequest.JOIN_EPOCH);
    }
    readOffsets();
  }

  /** Returns whether the stored start offsets are past every record that a client knows. */
  boolean isDrained() {
    return cluster.getTrackers().stream()
        .allMatch(tracker -> storedStartOffsets[tracker.getId().index()] >= tracker.getEndOffset());
  }

  private void resetOffsets() {
    var topic =
        new AlterShareGroupOffsetsRequest.Topic(
            SimulatedCluster.DATA_TOPIC_NAME,
            IntStream.range(0, histories.size())
                .mapToObj(index -> new AlterShareGroupOffsetsRequest.Partition(index, 0))
                .toList());
    callCoordinator(
        new AlterShareGroupOffsetsRequest(GROUP_ID, List.of(topic)),
        response -> {
          if (response != null
              && response.errorCode() == ErrorCode.NONE.code()
              && response.responses().getFirst().partitions().stream()
                  .allMatch(outcome -> outcome.errorCode() == ErrorCode.NONE.code())) {
            histories.forEach(history -> history.recordStartOffset(0));
            scheduler.countEvent("share offsets reset");
            sendHeartbeat(ShareGroupHeartbeatRequest.JOIN_EPOCH);
          } else {
            resetOffsets();
          }
        });
  }

  private void sendHeartbeat(int memberEpoch) {
    callCoordinator(
        new ShareGroupHeartbeatRequest(
            GROUP_ID, "member", memberEpoch, null, List.of(SimulatedCluster.DATA_TOPIC_NAME)),
        response -> {
          ErrorCode error =
              response == null
                  ? ErrorCode.NETWORK_EXCEPTION
                  : ErrorCode.forCode(response.errorCode());
          if (response != null && response.assignment() != null) {
            response
                .assignment()
                .topicPartitions()
                .forEach(topic -> Arrays.stream(topic.partitions()).forEach(this::startConsumers));
          }
          sendHeartbeat(error.isRetriable() ? memberEpoch : requireNonNull(response).memberEpoch());
        });
  }

  private void startConsumers(int index) {
    if (!assignedIndexes.get(index)) {
      assignedIndexes.set(index);
      for (int number = 0; number < CONSUMERS_PER_PARTITION; number++) {
        new ShareConsumer(
                cluster,
                cluster.getTrackers().get(index),
                histories.get(index),
                "consumer-%d-%d".formatted(index, number))
            .sendRequest();
      }
    }
  }

  private void readOffsets() {
    callCoordinator(
        new DescribeShareGroupOffsetsRequest(
            List.of(new DescribeShareGroupOffsetsRequest.Group(GROUP_ID, null))),
        response -> {
          Stream.ofNullable(response)
              .flatMap(answered -> answered.groups().getFirst().topics().stream())
              .flatMap(topic -> topic.partitions().stream())
              .forEach(partition -> {
                histories
                    .get(partition.partitionIndex())
                    .checkCompleteBefore(partition.startOffset());
                storedStartOffsets[partition.partitionIndex()] = partition.startOffset();
              });
          readOffsets();
        });
  }

  private <R extends Response> void callCoordinator(
      Request<R> request, Consumer<@Nullable R> responseListener) {
    scheduler.scheduleMs(
        scheduler.getRandom().nextInt(INTERVAL_MS),
        () ->
            cluster.sendRequest(
                pickGroupCoordinator(cluster, GROUP_ID), request, responseListener));
  }
}
