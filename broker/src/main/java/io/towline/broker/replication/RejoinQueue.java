package io.towline.broker.replication;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionReplica;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The led partitions with a follower that waits for its turn to rejoin the ISR. All leaders use the
 * same order, so that each batch of the metadata log concerns few topics. Refused partitions go
 * last, and cannot starve others. Thread-safe. See journal/decisions/controller/zone-return.md.
 */
final class RejoinQueue {
  private record Rejoin(int refusalCount, PartitionReplica replica) {}

  @GuardedBy("this")
  private final NavigableSet<Rejoin> rejoins =
      new TreeSet<>(
          Comparator.comparingInt(Rejoin::refusalCount)
              .thenComparing(rejoin -> rejoin.replica().getId().topicId())
              .thenComparingInt(rejoin -> rejoin.replica().getId().index()));

  synchronized boolean isEmpty() {
    return rejoins.isEmpty();
  }

  synchronized void addReplica(PartitionReplica replica, int refusalCount) {
    var rejoin = new Rejoin(refusalCount, replica);
    // An equal entry may be that of a closed replica.
    rejoins.remove(rejoin);
    rejoins.add(rejoin);
  }

  synchronized @Nullable PartitionReplica pollReplica() {
    Rejoin first = rejoins.pollFirst();
    return first == null ? null : first.replica();
  }
}
