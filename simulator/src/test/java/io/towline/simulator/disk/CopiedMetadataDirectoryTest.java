package io.towline.simulator.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.disk.DirectoryConfig;
import io.towline.raft.disk.MetadataDirectory;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.LogConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** journal/bugs/quorum/Q-060-unsynced-restored-directory.md */
class CopiedMetadataDirectoryTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final String CONTENT = "node.id=1\n";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsAnUnsyncedCopyThroughAPowerLossAfterTheStart(long seed) throws IOException {
    var disk = new MemoryDisk();
    disk.createDirectories(DIRECTORY);
    Path path = DIRECTORY.resolve("meta.properties");
    try (DiskFile file = disk.openForWrite(path)) {
      file.write(UTF_8.encode(CONTENT), 0);
    }

    openDirectory(disk).close();
    disk.losePower(new SplittableRandom(seed));

    assertThat(disk.readAll(path)).asString(UTF_8).isEqualTo(CONTENT);
  }

  private static MetadataDirectory openDirectory(MemoryDisk disk) throws IOException {
    return MetadataDirectory.open(
        disk,
        new DirectoryConfig(
            new WitnessLocation.OtherDevice(DIRECTORY, Path.of("/witness")),
            new LogConfig(1 << 20, Long.MAX_VALUE, 0, 0),
            /* retentionBytes= */ -1,
            /* retentionMs= */ -1),
        new RaftConfig(
            "cluster",
            new ReplicaKey(1, new Uuid(7, 7)),
            List.of(),
            "CONTROLLER",
            new VoterSet(
                List.of(Voter.createStatic(1, new RaftEndpoint("CONTROLLER", "localhost", 1)))),
            List.of(),
            true,
            false,
            false,
            1,
            1,
            0,
            RaftConfig.Timeouts.DEFAULTS));
  }
}
