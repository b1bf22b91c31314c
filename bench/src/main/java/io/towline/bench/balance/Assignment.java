package io.towline.bench.balance;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Waits;
import java.util.Collection;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;

/** Each partition's replicas and leader, as stock's admin client sees them. */
record Assignment(List<List<Integer>> replicas, List<Integer> leaders) {
  static Assignment describe(Admin admin) {
    var partitions =
        Waits.retryUntilSuccess(
            "the topic's description",
            () -> AdminOperations.describePartitions(admin, SkewedTraffic.TOPIC));
    return new Assignment(
        partitions.stream()
            .map(partition -> partition.replicas().stream().map(Node::id).toList())
            .toList(),
        partitions.stream()
            .map(partition -> partition.leader() == null ? -1 : partition.leader().id())
            .toList());
  }

  boolean usesExactly(Collection<Integer> brokerIds) {
    List<Integer> usedIds = replicas.stream().flatMap(List::stream).distinct().toList();
    return usedIds.size() == brokerIds.size()
        && usedIds.containsAll(brokerIds)
        && IntStream.range(0, leaders.size())
            .allMatch(index ->
                replicas.get(index).size() == 3
                    && replicas.get(index).getFirst().equals(leaders.get(index)));
  }

  /**
   * Formats how many partitions have other replicas than in {@code previous}, and another leader.
   */
  String formatChangeCounts(Assignment previous) {
    return countDifferences(replicas, previous.replicas)
        + ","
        + countDifferences(leaders, previous.leaders);
  }

  private static long countDifferences(List<?> first, List<?> second) {
    return IntStream.range(0, first.size())
        .filter(index -> !first.get(index).equals(second.get(index)))
        .count();
  }

  double sumBytes(int brokerId, long[] sizesBytes) {
    return (double)
        IntStream.range(0, sizesBytes.length)
            .filter(index -> replicas.get(index).contains(brokerId))
            .mapToLong(index -> sizesBytes[index])
            .sum();
  }

  double sumLeaderWeights(int brokerId, IntToDoubleFunction weights) {
    return IntStream.range(0, leaders.size())
        .filter(index -> leaders.get(index) == brokerId)
        .mapToDouble(weights)
        .sum();
  }
}
