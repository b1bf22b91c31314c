package io.towline.controller.balance.plan;

import static io.towline.controller.balance.plan.ModelCluster.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.balance.plan.DirectoryPlanner.DirectoryMove;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsResponse.Directory;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DirectoryPlannerTest {
  /** Returns a directory in which each log's index is its size in MiB, and negative for a copy. */
  private static Directory createDirectory(
      String path, long capacityMib, boolean isCordoned, int... sizesMib) {
    List<DescribeLogDirsResponse.Partition> logs =
        Arrays.stream(sizesMib)
            .mapToObj(size ->
                new DescribeLogDirsResponse.Partition(
                    Math.abs(size), Math.abs(size) * MIB, 0, size < 0))
            .toList();
    long usableBytes = (capacityMib - Arrays.stream(sizesMib).map(Math::abs).sum()) * MIB;
    return new Directory(
        (short) 0,
        path,
        List.of(new DescribeLogDirsResponse.Topic("events", logs)),
        capacityMib * MIB,
        usableBytes,
        isCordoned);
  }

  private static Optional<DirectoryMove> findMove(boolean isManual, Directory... directories) {
    return DirectoryPlanner.findMove(
        new DescribeLogDirsResponse(0, (short) 0, List.of(directories)), 80, (_, _) -> isManual);
  }

  @Test
  void movesTheReplicaThatEvensOutTheDirectories() {
    Directory full = createDirectory("/a", 10_000, false, 100, 400, 900);
    assertThat(findMove(false, full, createDirectory("/b", 10_000, false, 500)))
        .contains(new DirectoryMove("events", 400, 400 * MIB, "/b", false));
    assertThat(findMove(true, full, createDirectory("/b", 10_000, false, 500)))
        .as("manual")
        .isEmpty();
    assertThat(findMove(false, full, createDirectory("/b", 10_000, true, 500)))
        .as("cordoned")
        .isEmpty();
    assertThat(findMove(false, full, createDirectory("/b", 10_000, false, 500, -10)))
        .as("in progress")
        .isEmpty();
    assertThat(findMove(false, full, createDirectory("/b", 3_500, false, 500)))
        .as("proportional")
        .isEmpty();
  }

  @Test
  void usesVolumeThatOtherDataHasNearlyFilled() {
    var shared = new Directory((short) 0, "/b", List.of(), 1_000_000 * MIB, 50_000 * MIB, false);
    assertThat(findMove(false, createDirectory("/a", 1_000_000, false, 400, 401), shared))
        .isPresent();
  }

  @Test
  void repairsNoDirectoryWithinItsVolume() {
    var topics = createDirectory("/a", 0, false, 100, 49_900).topics();
    var used = new Directory((short) 0, "/a", topics, 1_000_000 * MIB, 8_500 * MIB, false);
    var empty = new Directory((short) 0, "/b", List.of(), 1_000_000 * MIB, 8_500 * MIB, false);
    assertThat(findMove(false, used, empty)).isEmpty();
  }

  @Test
  void doesNotMoveSoleReplicaBackAndForth() {
    assertThat(
            findMove(
                false,
                createDirectory("/a", 10_000, false, 900),
                createDirectory("/b", 10_000, false)))
        .isEmpty();
  }

  @Test
  void repairsFillingDirectoryWithinTheDestinationsLimit() {
    Directory filling = createDirectory("/a", 1_000, false, 40, 120, 740);
    assertThat(findMove(true, filling, createDirectory("/b", 1_000, false, 500)))
        .contains(new DirectoryMove("events", 120, 120 * MIB, "/b", true));
    assertThat(findMove(true, filling, createDirectory("/b", 1_000, false, 790))).isEmpty();
  }
}
