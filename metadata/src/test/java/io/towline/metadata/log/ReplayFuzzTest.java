package io.towline.metadata.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.ReplayException;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any bytes are either refused with a clear error or yield an image whose own snapshot loads. A
 * normal run replays the seeds and seeded mutations; {@code JAZZER_FUZZ=1} starts guided fuzzing.
 */
class ReplayFuzzTest {
  private static final int MUTATION_COUNT = 5_000;
  private static final long SNAPSHOT_END_OFFSET = 1_000;

  static Stream<byte[]> listSeeds() throws IOException {
    return Stream.of(
        FixtureReplayTest.read(FixtureReplayTest.BROKER_SCENARIO + FixtureReplayTest.SEGMENT)
            .array(),
        FixtureReplayTest.read(FixtureReplayTest.BROKER_SCENARIO + FixtureReplayTest.SNAPSHOT)
            .array());
  }

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "1m")
  void loadsOrRefusesLogAndSnapshot(byte[] bytes) {
    checkInput(bytes);
  }

  @Test
  void loadsOrRefusesMutatedSeeds() throws IOException {
    var random = new Random(3);
    int loadedCount = 0;
    for (byte[] seed : listSeeds().toList()) {
      for (int round = 0; round < MUTATION_COUNT; round++) {
        byte[] bytes = seed.clone();
        random
            .ints(1 + random.nextInt(3), 0, bytes.length)
            .forEach(index -> bytes[index] = (byte) random.nextInt());
        loadedCount += checkInput(bytes) ? 1 : 0;
      }
    }
    assertThat(loadedCount)
        .isBetween(MUTATION_COUNT / 10, 2 * MUTATION_COUNT - MUTATION_COUNT / 10);
  }

  /** Returns whether {@code bytes} loaded as a log or as a snapshot. */
  private static boolean checkInput(byte[] bytes) {
    boolean isLog =
        checkLoad(builder ->
            RecordBatch.split(ByteBuffer.wrap(bytes))
                .forEach(batch -> BatchReplay.replayLogBatch(builder, batch)));
    boolean isSnapshot =
        checkLoad(builder ->
            BatchReplay.replaySnapshotBatches(
                builder, ByteBuffer.wrap(bytes), SNAPSHOT_END_OFFSET));
    return isLog || isSnapshot;
  }

  private static boolean checkLoad(Consumer<MetadataImageBuilder> loader) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    try {
      loader.accept(builder);
    } catch (ReplayException | MalformedInputException e) {
      return false;
    }
    MetadataImage image = builder.build().getStableImage();
    MetadataImageBuilder reloaded = MetadataImage.EMPTY.toBuilder();
    new SnapshotBatches(image, 0)
        .forEachRemaining(
            batch -> BatchReplay.replaySnapshotBatches(reloaded, batch, SNAPSHOT_END_OFFSET));
    assertThat(ImageRecords.list(reloaded.build())).hasSameSizeAs(ImageRecords.list(image));
    return true;
  }
}
