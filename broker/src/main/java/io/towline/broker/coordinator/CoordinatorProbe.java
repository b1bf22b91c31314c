package io.towline.broker.coordinator;

import io.towline.coordinator.GroupCoordinator;
import io.towline.metadata.Topic;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.DescribeGroupsRequest;
import io.towline.protocol.message.transaction.DescribeTransactionsRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks whether a stock broker has loaded partitions of a coordinator's topic. Its listing omits,
 * without an error, a partition whose election it has not applied yet.
 */
final class CoordinatorProbe {
  private CoordinatorProbe() {}

  /** Returns whether the broker refuses no key of the partitions with {@code indexes}. */
  static CompletableFuture<Boolean> checkPartitions(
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
