package io.towline.controller.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.BrokerIds;
import io.towline.protocol.ApiException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlacerTest {
  private static List<int[]> placeReplicas(
      int brokerCount, int rackCount, int fencedCount, int partitionCount) {
    var candidates =
        IntStream.range(0, brokerCount)
            .mapToObj(id ->
                new ReplicaPlacer.Candidate(
                    id, rackCount == 0 ? null : "rack" + id % rackCount, id < fencedCount))
            .toList();
    var placer = new ReplicaPlacer(candidates, new SplittableRandom(brokerCount));
    return IntStream.range(0, partitionCount).mapToObj(_ -> placer.placePartition(3)).toList();
  }

  private static Map<Integer, Long> countByBroker(IntStream brokerIds) {
    return brokerIds.boxed().collect(Collectors.groupingBy(id -> id, Collectors.counting()));
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "12, 0", "12, 2", "12, 3", "12, 4", "30, 6"})
  void spreadsReplicasOverRacksAndBrokersEvenly(int brokerCount, int rackCount) {
    List<int[]> assignments = placeReplicas(brokerCount, rackCount, 0, brokerCount * 200);
    int racks = Math.max(1, rackCount);
    assertThat(assignments)
        .noneMatch(BrokerIds::hasDuplicates)
        .allMatch(replicas ->
            Arrays.stream(replicas).map(id -> id % racks).distinct().count() == Math.min(3, racks));
    assertThat(countByBroker(assignments.stream().mapToInt(replicas -> replicas[0])).values())
        .containsOnly(200L);
    assertThat(countByBroker(assignments.stream().flatMapToInt(Arrays::stream)).values())
        .allMatch(count -> count > 510 && count < 690);
  }

  @Test
  void failedLeadersLoadSpreadsOverManyBrokers() {
    assertThat(
            countByBroker(
                placeReplicas(12, 3, 0, 2_400).stream()
                    .filter(replicas -> replicas[0] == 0)
                    .mapToInt(replicas -> replicas[1])))
        .hasSize(8);
  }

  @Test
  void usesFencedBrokersOnlyAsFollowersOfLastResort() {
    assertThat(placeReplicas(5, 0, 2, 50))
        .allMatch(replicas -> Arrays.stream(replicas).allMatch(id -> id >= 2));
    assertThat(placeReplicas(3, 3, 2, 50)).allMatch(replicas -> replicas[0] == 2);
    assertThatThrownBy(() -> placeReplicas(3, 0, 3, 1)).isInstanceOf(ApiException.class);
  }
}
