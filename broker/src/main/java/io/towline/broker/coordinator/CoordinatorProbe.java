package io.towline.broker.coordinator;

import io.towline.coordinator.GroupCoordinator;
import io.towline.metadata.Topic;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.transaction.DescribeTransactionsRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether a broker of any release leads and has loaded partitions of a coordinator's topic. A
 * stock broker's listing omits, without an error, a partition whose election it has not applied
 * yet.
 */
final class CoordinatorProbe {
  private CoordinatorProbe() {}

  /**
   * Returns whether the broker answers, and refuses no key of the partitions with {@code indexes}.
   * The future never fails.
   */
  static CompletableFuture<Boolean> checkPartitions(
      @Nullable RequestSender sender, @Nullable Topic topic, List<Integer> indexes, int timeoutMs) {
    return sender == null || topic == null
        ? CompletableFuture.completedFuture(false)
        : describeKeys(sender, topic, indexes, timeoutMs).exceptionally(_ -> false);
  }

  private static CompletableFuture<Boolean> describeKeys(
      RequestSender sender, Topic topic, List<Integer> indexes, int timeoutMs) {
    // The hash of a key with one character is that character.
    List<String> keys =
        indexes.stream().map(index -> Character.toString(topic.partitionCount() + index)).toList();
    if (topic.name().equals(GroupCoordinator.TOPIC)) {
      return sender
          .send(new DescribeGroupsRequest(keys, false), timeoutMs)
          .thenApply(response ->
              response.groups().stream().noneMatch(group -> isRefusal(group.errorCode())));
    }
    return sender
        .send(new DescribeTransactionsRequest(keys), timeoutMs)
        .thenApply(response ->
            response.transactionStates().stream().noneMatch(state -> isRefusal(state.errorCode())));
  }

  private static boolean isRefusal(short errorCode) {
    return ErrorCode.forCode(errorCode).isRetriable();
  }
}
