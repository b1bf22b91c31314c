package io.towline.broker.coordinator;

import io.towline.coordinator.GroupCoordinator;
import io.towline.metadata.Topic;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.transaction.DescribeTransactionsRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether a broker of any release leads and has loaded partitions of a coordinator's topic. A
 * stock broker's listing omits, without an error, a partition whose election it has not applied
 * yet.
 */
final class CoordinatorProbe {
  private static final Set<ErrorCode> DENIALS =
      Set.of(ErrorCode.GROUP_AUTHORIZATION_FAILED, ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);

  private CoordinatorProbe() {}

  /**
   * Returns whether the broker answers, and refuses no key of the partitions with {@code indexes}.
   * If it denies the keys, it must lead those partitions. The future never fails.
   */
  static CompletableFuture<Boolean> checkPartitions(
      @Nullable RequestSender sender, @Nullable Topic topic, List<Integer> indexes, int timeoutMs) {
    return sender == null || topic == null
        ? CompletableFuture.completedFuture(false)
        : probePartitions(sender, topic, indexes, timeoutMs).exceptionally(_ -> false);
  }

  private static CompletableFuture<Boolean> probePartitions(
      RequestSender sender, Topic topic, List<Integer> indexes, int timeoutMs) {
    return describeKeys(sender, topic, indexes, timeoutMs)
        .thenCompose(errors -> {
          if (errors.stream().anyMatch(ErrorCode::isRetriable)) {
            return CompletableFuture.completedFuture(false);
          }
          // A broker authorizes a key before it checks whether it coordinates it.
          return errors.stream().anyMatch(DENIALS::contains)
              ? checkLeadership(sender, topic, indexes, timeoutMs)
              : CompletableFuture.completedFuture(true);
        });
  }

  private static CompletableFuture<List<ErrorCode>> describeKeys(
      RequestSender sender, Topic topic, List<Integer> indexes, int timeoutMs) {
    // The hash of a key with one character is that character.
    List<String> keys =
        indexes.stream().map(index -> Character.toString(topic.partitionCount() + index)).toList();
    if (topic.name().equals(GroupCoordinator.TOPIC)) {
      return sender
          .send(new DescribeGroupsRequest(keys, false), timeoutMs)
          .thenApply(response ->
              response.groups().stream()
                  .map(group -> ErrorCode.forCode(group.errorCode()))
                  .toList());
    }
    return sender
        .send(new DescribeTransactionsRequest(keys), timeoutMs)
        .thenApply(response ->
            response.transactionStates().stream()
                .map(state -> ErrorCode.forCode(state.errorCode()))
                .toList());
  }

  /** OffsetForLeaderEpoch needs only CLUSTER_ACTION, which every broker has. */
  private static CompletableFuture<Boolean> checkLeadership(
      RequestSender sender, Topic topic, List<Integer> indexes, int timeoutMs) {
    var lookups =
        new OffsetForLeaderEpochRequest.Topic(
            topic.name(),
            indexes.stream()
                .map(index ->
                    new OffsetForLeaderEpochRequest.Partition(
                        index, /* currentLeaderEpoch= */ -1, /* leaderEpoch= */ 0))
                .toList());
    return sender
        .send(new OffsetForLeaderEpochRequest(/* replicaId= */ -1, List.of(lookups)), timeoutMs)
        .thenApply(response ->
            response.topics().stream()
                .flatMap(result -> result.partitions().stream())
                .allMatch(result -> result.errorCode() == ErrorCode.NONE.code()));
  }
}
