package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredMetadataTest {
  private static final String PARTITION_NAME = "__cluster_metadata-0";
  private static final String SEGMENT_NAME = "00000000000000000000.log";
  private static final String SNAPSHOT_NAME = "00000000000000000099-0000000002.checkpoint";

  @TempDir private Path directory;
  private Path partition;

  @BeforeEach
  void copyStockSnapshot() throws IOException {
    partition = Files.createDirectory(directory.resolve(PARTITION_NAME));
    copyFixture(SNAPSHOT_NAME);
  }

  @Test
  void replayEqualsTheSnapshotThatStockWrote() throws IOException {
    copyFixture(SEGMENT_NAME);

    var comparison = new StoredMetadata(directory).compareLatestSnapshot().orElseThrow();

    assertThat(comparison.endOffset()).isEqualTo(99);
    assertThat(comparison.recordCount()).isGreaterThan(5);
    assertThat(comparison.differingTypes()).isEmpty();
  }

  @Test
  void findsASnapshotThatHoldsTheStateOfAnotherOffset() throws IOException {
    copyFixture(SEGMENT_NAME);
    Files.move(
        partition.resolve(SNAPSHOT_NAME),
        partition.resolve("00000000000000000001-0000000001.checkpoint"));

    assertThat(new StoredMetadata(directory).compareLatestSnapshot().orElseThrow().differingTypes())
        .contains("RegisterBrokerRecord", "PartitionRecord");
  }

  @Test
  void comparesNothingWithoutTheLogBeforeTheSnapshot() throws IOException {
    assertThat(new StoredMetadata(directory).compareLatestSnapshot()).isEmpty();
  }

  private void copyFixture(String name) throws IOException {
    Path fixture =
        Path.of(
            System.getProperty("towline.root"),
            "fixtures/disk/4.4.0/controller-after-broker-scenario",
            PARTITION_NAME);
    Files.copy(fixture.resolve(name), partition.resolve(name));
  }
}
