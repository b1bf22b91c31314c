package io.towline.broker.activity;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.GroupOffsets;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.BrokerActivity.GroupLag;
import io.towline.protocol.message.group.OffsetFetchResponse;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupLagMonitorTest {
  private final TreeMap<String, long[]> offsetsByGroupId = new TreeMap<>();

  /** Partition 2 has no leader, and the others end at offset 100. */
  private final GroupLagMonitor monitor =
      new GroupLagMonitor(
          this::readPage,
          (_, index) -> completedFuture(index == 2 ? OptionalLong.empty() : OptionalLong.of(100)));

  @Test
  void sumsTheKnownLagsAndNamesTheWorstPartition() {
    offsetsByGroupId.put("billing", new long[] {90, 40, 0, 150, -1});
    offsetsByGroupId.put("current", new long[] {100});

    assertThat(measureLags()).containsExactly(new GroupLag("billing", 70, "orders-1"));
  }

  @Test
  void keepsOtherPagesAndDropsDeletedGroups() {
    List.of("a", "b", "c").forEach(id -> offsetsByGroupId.put(id, new long[] {0}));
    assertThat(measureLags()).extracting(GroupLag::groupId).containsExactly("a", "b");
    assertThat(measureLags()).extracting(GroupLag::groupId).containsExactly("a", "b", "c");

    offsetsByGroupId.remove("c");
    assertThat(measureLags()).extracting(GroupLag::groupId).containsExactly("a", "b");
  }

  private List<GroupLag> measureLags() {
    return monitor.measureLags(Runnable::run).join();
  }

  private CompletableFuture<GroupOffsets.Page> readPage(String firstGroupId, int maxOffsetCount) {
    var remaining = offsetsByGroupId.tailMap(firstGroupId);
    List<GroupOffsets> groups =
        remaining.entrySet().stream()
            .limit(Math.min(2, maxOffsetCount))
            .map(entry -> createGroup(entry.getKey(), entry.getValue()))
            .toList();
    return completedFuture(new GroupOffsets.Page(groups, groups.size() == remaining.size()));
  }

  private static GroupOffsets createGroup(String groupId, long[] offsets) {
    var partitions =
        IntStream.range(0, offsets.length)
            .mapToObj(
                index -> new OffsetFetchResponse.Partition(index, offsets[index], 0, "", (short) 0))
            .toList();
    return new GroupOffsets(
        groupId, List.of(new OffsetFetchResponse.Topic("orders", Uuid.ZERO, partitions)));
  }
}
