package io.towline.controller.election;

import io.towline.metadata.BrokerIds;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Set operations on short lists of broker ids. They keep the order and never modify an argument.
 */
public final class ReplicaLists {
  private ReplicaLists() {}

  /** Returns the ids that match {@code predicate}; {@code brokerIds} itself if all do. */
  public static int[] filter(int[] brokerIds, IntPredicate predicate) {
    int count = 0;
    for (int brokerId : brokerIds) {
      count += predicate.test(brokerId) ? 1 : 0;
    }
    if (count == brokerIds.length) {
      return brokerIds;
    }
    int[] result = count == 0 ? BrokerIds.NONE : new int[count];
    for (int source = 0, target = 0; target < count; source++) {
      if (predicate.test(brokerIds[source])) {
        result[target++] = brokerIds[source];
      }
    }
    return result;
  }

  public static int[] subtract(int[] brokerIds, int[] removedIds) {
    return filter(brokerIds, brokerId -> !BrokerIds.contains(removedIds, brokerId));
  }

  public static int[] remove(int[] brokerIds, int removedId) {
    return filter(brokerIds, brokerId -> brokerId != removedId);
  }

  /** Returns {@code first}, followed by the ids of {@code second} that it lacks. */
  public static int[] union(int[] first, int[] second) {
    int[] added = subtract(second, first);
    int[] result = Arrays.copyOf(first, first.length + added.length);
    System.arraycopy(added, 0, result, first.length, added.length);
    return result;
  }

  public static int[] sort(int[] brokerIds) {
    if (brokerIds.length < 2) {
      return brokerIds;
    }
    int[] result = brokerIds.clone();
    Arrays.sort(result);
    return result;
  }
}
