package io.towline.broker.activity;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.coordinator.GroupOffsets;
import io.towline.protocol.extension.BrokerActivity;
import io.towline.protocol.extension.BrokerActivity.GroupLag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;

/**
 * Finds the most lagging of this coordinator's groups. It does nothing until it is asked, and each
 * round reads a bounded page of offsets. Thread-safe.
 */
public final class GroupLagMonitor {
  static final int OFFSETS_PER_ROUND = 20_000;

  /** Looks up a partition's end offset. The future never fails. */
  @FunctionalInterface
  public interface EndOffsetLookup {
    CompletableFuture<OptionalLong> findEndOffset(String topicName, int index);
  }

  private record PartitionName(String topicName, int index) {}

  private final BiFunction<String, Integer, CompletableFuture<GroupOffsets.Page>> pages;
  private final EndOffsetLookup lookup;

  @GuardedBy("this")
  private List<GroupLag> lags = List.of();

  @GuardedBy("this")
  private String firstGroupId = "";

  /** Creates a monitor that calls {@code pages} with the first group id and a number of offsets. */
  public GroupLagMonitor(
      BiFunction<String, Integer, CompletableFuture<GroupOffsets.Page>> pages,
      EndOffsetLookup lookup) {
    this.pages = pages;
    this.lookup = lookup;
  }

  /** Measures the next page on {@code executor}. The previous call must have completed. */
  public synchronized CompletableFuture<List<GroupLag>> measureLags(Executor executor) {
    return pages
        .apply(firstGroupId, OFFSETS_PER_ROUND)
        .thenComposeAsync(page -> measurePage(page, executor), executor);
  }

  private CompletableFuture<List<GroupLag>> measurePage(GroupOffsets.Page page, Executor executor) {
    var endOffsets = new HashMap<PartitionName, CompletableFuture<OptionalLong>>();
    for (GroupOffsets group : page.groups()) {
      for (var topic : group.topics()) {
        for (var partition : topic.partitions()) {
          endOffsets.computeIfAbsent(
              new PartitionName(topic.name(), partition.partitionIndex()),
              name -> lookup.findEndOffset(name.topicName(), name.index()));
        }
      }
    }
    return CompletableFuture.allOf(endOffsets.values().toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(_ -> mergePage(page, endOffsets), executor);
  }

  /** Replaces the results in the page's range of ids, which drops those of deleted groups. */
  private synchronized List<GroupLag> mergePage(
      GroupOffsets.Page page, Map<PartitionName, CompletableFuture<OptionalLong>> endOffsets) {
    String nextGroupId = page.isLast() ? "" : page.groups().getLast().groupId() + '\0';
    var merged = new ArrayList<GroupLag>();
    for (GroupLag lag : lags) {
      if (lag.groupId().compareTo(firstGroupId) < 0
          || (!page.isLast() && lag.groupId().compareTo(nextGroupId) >= 0)) {
        merged.add(lag);
      }
    }
    page.groups().forEach(group -> merged.add(computeLag(group, endOffsets)));
    firstGroupId = nextGroupId;
    lags = GroupLag.selectMostLagging(merged.stream());
    return lags.stream()
        .map(lag ->
            new GroupLag(
                BrokerActivity.truncateName(lag.groupId()), lag.recordCount(), lag.partition()))
        .toList();
  }

  /** Leaves out the partitions whose leader did not answer. */
  private static GroupLag computeLag(
      GroupOffsets group, Map<PartitionName, CompletableFuture<OptionalLong>> endOffsets) {
    long totalCount = 0;
    long maxCount = 0;
    String maxPartition = "";
    for (var topic : group.topics()) {
      for (var partition : topic.partitions()) {
        OptionalLong endOffset =
            Objects.requireNonNull(
                    endOffsets.get(new PartitionName(topic.name(), partition.partitionIndex())))
                .join();
        long count =
            partition.committedOffset() < 0
                ? 0
                : Math.max(0, endOffset.orElse(0) - partition.committedOffset());
        totalCount += count;
        if (count > maxCount) {
          maxCount = count;
          maxPartition = topic.name() + "-" + partition.partitionIndex();
        }
      }
    }
    return new GroupLag(group.groupId(), totalCount, maxPartition);
  }
}
