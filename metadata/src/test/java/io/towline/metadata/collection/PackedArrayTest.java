package io.towline.metadata.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedArrayTest {
  private static final int INDEX_LIMIT = 200;

  private record Version(PackedArray array, Map<Integer, Integer> expected) {
    static final Version EMPTY = new Version(PackedArray.EMPTY, Map.of());

    Version updateRandomly(Random random) {
      int index = random.nextInt(INDEX_LIMIT);
      int value = random.nextInt() >> random.nextInt(Integer.SIZE);
      var buffer = new Varints();
      buffer.append(value);
      var next = new HashMap<>(expected);
      next.put(index, value);
      return new Version(array.with(index, buffer), next);
    }

    void assertContents() {
      var actual = new HashMap<Integer, Integer>();
      for (int index = -1; index <= INDEX_LIMIT; index++) {
        Varints entry = array.find(index);
        if (entry != null) {
          actual.put(index, entry.read());
        }
      }
      assertThat(actual).isEqualTo(expected).hasSize(array.size());
    }
  }

  @Test
  void everyVersionOfABranchingHistoryKeepsItsElementsAndDifferences() {
    var random = new Random(1);
    var versions = new ArrayList<>(List.of(Version.EMPTY));
    for (int step = 0; step < 3_000; step++) {
      int distance = random.nextInt(100) == 0 ? random.nextInt(Math.min(step + 1, 50)) : 0;
      versions.add(versions.get(step - distance).updateRandomly(random));
    }
    for (int position = 0; position < versions.size(); position++) {
      Version current = versions.get(position);
      Version other = versions.get(Math.clamp((long) position + random.nextInt(-30, 30), 0, 3_000));
      current.assertContents();
      var visited = new ArrayList<Integer>();
      current.array.visitChanges(other.array, true, visited::add);
      assertThat(visited)
          .isSorted()
          .doesNotHaveDuplicates()
          .containsAll(
              IntStream.range(0, INDEX_LIMIT)
                  .filter(index ->
                      !Objects.equals(current.expected.get(index), other.expected.get(index)))
                  .boxed()
                  .toList());
    }
  }

  @Test
  void threadsContinueAndReadOneVersionIndependently() {
    var random = new Random(2);
    Version shared = Version.EMPTY;
    for (int round = 0; round < 300; round++) {
      Version start = shared;
      List<CompletableFuture<Version>> branches =
          random
              .longs(2)
              .mapToObj(seed -> CompletableFuture.supplyAsync(() -> extend(start, seed)))
              .toList();
      start.assertContents();
      branches.forEach(branch -> branch.join().assertContents());
      shared = branches.getFirst().join();
    }
  }

  private static Version extend(Version start, long seed) {
    var random = new Random(seed);
    Version version = start;
    for (int step = 0; step < 20; step++) {
      version = version.updateRandomly(random);
    }
    return version;
  }
}
