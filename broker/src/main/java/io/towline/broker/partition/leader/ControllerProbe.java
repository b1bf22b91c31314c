package io.towline.broker.partition.leader;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.leader.LeadershipClaim.CheckResult;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.network.Futures;
import io.towline.node.CommitBarrier;
import io.towline.node.ControllerChannel;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Asks the active controller whether leader epochs are current.
 *
 * <p>The request is an AlterPartition with an outdated partition epoch. A controller checks that
 * epoch only after the leader and the leader epoch, so INVALID_UPDATE_VERSION confirms both. A
 * Towline controller responds only after a later commit has confirmed its own leadership. A stock
 * one answers from its own state, even if it is deposed, so a {@link CommitBarrier} comes first.
 */
record ControllerProbe(LocalBroker broker, ControllerChannel controller) {
  /** Calls back, on any thread, with the result on each of its claims. */
  interface Verifier {
    void verifyClaims(
        List<LeadershipClaim> claims, Consumer<Function<LeadershipClaim, CheckResult>> callback);
  }

  /** The controller paces a request of 1,000 partitions as bulk work. */
  static final int MAX_CLAIM_COUNT = 999;

  /** A {@link Verifier} that names each claim to the controller. */
  void verifyClaims(
      List<LeadershipClaim> claims, Consumer<Function<LeadershipClaim, CheckResult>> callback) {
    if (PeerCapabilities.hasOnlyTowlineControllers(broker.getImage().cluster())) {
      sendProbe(claims, callback);
      return;
    }
    Futures.handleResult(
        CommitBarrier.commitRecord(
            controller, broker.getId(), broker.getEpoch(), LeadershipConfirmer.TIMEOUT_MS),
        (isCommitted, _) -> {
          if (Objects.equals(isCommitted, true)) {
            sendProbe(claims, callback);
          } else {
            callback.accept(_ -> CheckResult.UNKNOWN);
          }
        });
  }

  /**
   * Decides the claims that were made before this call by an image that has reached the read index.
   * Unlike a probe, that gives no result while this broker's metadata lags.
   */
  void verifyImage(Consumer<Function<LeadershipClaim, CheckResult>> callback) {
    Futures.handleResult(
        broker.confirmMetadata(),
        (isCurrent, _) ->
            callback.accept(claim -> {
              if (!Objects.equals(isCurrent, true)) {
                return CheckResult.UNKNOWN;
              }
              PartitionId id = claim.replica().getId();
              Partition partition = broker.getImage().getPartition(id.topicId(), id.index());
              return partition != null
                      && partition.leader() == broker.getId()
                      && partition.leaderEpoch() == claim.leaderEpoch()
                  ? CheckResult.SUPPORTED
                  : CheckResult.REFUTED;
            }));
  }

  private void sendProbe(
      List<LeadershipClaim> claims, Consumer<Function<LeadershipClaim, CheckResult>> callback) {
    Map<PartitionId, Integer> epochs = new LinkedHashMap<>();
    claims.forEach(claim -> epochs.merge(claim.replica().getId(), claim.leaderEpoch(), Math::max));
    Futures.handleResult(
        controller.send(
            createRequest(epochs),
            ControllerResponse::isNotController,
            LeadershipConfirmer.TIMEOUT_MS),
        (response, _) -> {
          Map<PartitionId, CheckResult> results =
              response == null ? Map.of() : readVerdicts(response);
          callback.accept(claim -> {
            PartitionId id = claim.replica().getId();
            return Objects.equals(epochs.get(id), claim.leaderEpoch())
                ? results.getOrDefault(id, CheckResult.UNKNOWN)
                : CheckResult.REFUTED;
          });
        });
  }

  private AlterPartitionRequest createRequest(Map<PartitionId, Integer> epochs) {
    Map<Uuid, AlterPartitionRequest.Topic> topics = new LinkedHashMap<>();
    epochs.forEach((id, leaderEpoch) ->
        topics
            .computeIfAbsent(
                id.topicId(),
                topicId -> new AlterPartitionRequest.Topic(topicId, new ArrayList<>()))
            .partitions()
            .add(
                new AlterPartitionRequest.Partition(
                    id.index(),
                    leaderEpoch,
                    BrokerIds.NONE,
                    List.of(),
                    Partition.RECOVERED,
                    ReservedValues.PROBE_PARTITION_EPOCH)));
    return new AlterPartitionRequest(
        broker.getId(), broker.getEpoch(), List.copyOf(topics.values()));
  }

  private static Map<PartitionId, CheckResult> readVerdicts(AlterPartitionResponse response) {
    Map<PartitionId, CheckResult> results = new HashMap<>();
    for (AlterPartitionResponse.Topic topic : response.topics()) {
      for (AlterPartitionResponse.Partition result : topic.partitions()) {
        results.put(
            new PartitionId(topic.topicId(), result.partitionIndex()),
            switch (ErrorCode.forCode(result.errorCode())) {
              case INVALID_UPDATE_VERSION -> CheckResult.SUPPORTED;
              case FENCED_LEADER_EPOCH, UNKNOWN_TOPIC_ID -> CheckResult.REFUTED;
              default -> CheckResult.UNKNOWN;
            });
      }
    }
    return results;
  }
}
