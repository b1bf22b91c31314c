package io.towline.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.Witness;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessFileTest {
  private static final MetaProperties IDENTITY = new MetaProperties("cluster", 1, new Uuid(7, 7));

  @TempDir Path directory;

  @Test
  void keepsPreviousContentWhenWriteIsTorn() throws IOException {
    try (WitnessFile file = openFile(IDENTITY)) {
      file.write(createWitness(1));
      file.write(createWitness(2));
    }
    assertThat(openFile(IDENTITY).read()).isEqualTo(createWitness(2));

    Path path = directory.resolve(IDENTITY.directoryId() + ".witness");
    byte[] bytes = Files.readAllBytes(path);
    bytes[4096 + 20] ^= 1;
    Files.write(path, bytes);
    assertThat(openFile(IDENTITY).read()).isEqualTo(createWitness(1));
  }

  @Test
  void ignoresWitnessOfAnotherCluster() throws IOException {
    try (WitnessFile file = openFile(IDENTITY)) {
      file.write(createWitness(1));
    }
    assertThat(openFile(new MetaProperties("other", 1, IDENTITY.directoryId())).read()).isNull();
  }

  private WitnessFile openFile(MetaProperties identity) {
    return new WitnessFile(
        LocalDisk.INSTANCE,
        directory.resolve(identity.directoryId() + ".witness"),
        identity.clusterId());
  }

  private static Witness createWitness(long endOffset) {
    return new Witness(4, 2, new LogPosition(endOffset, 3), Witness.Status.CURRENT);
  }
}
