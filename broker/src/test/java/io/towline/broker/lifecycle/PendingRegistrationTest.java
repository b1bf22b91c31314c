package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingRegistrationTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path directory;

  @Test
  void repeatsTheIdOnlyForTheSamePreviousEpoch() throws IOException {
    Uuid id = reserveId(7);
    assertThat(reserveId(7)).isEqualTo(id);
    assertThat(reserveId(8)).isNotEqualTo(id);
  }

  @Test
  void usesANewIdForAnOldEpochOnceRegistered() throws IOException {
    Uuid id = reserveId(7);
    new PendingRegistration(LocalDisk.INSTANCE, directory, Uuid.ZERO).delete();

    assertThat(reserveId(7)).isNotEqualTo(id);
  }

  @Test
  void usesANewIdAfterALoss() throws IOException {
    assertThat(new Uuid[] {reserveId(7), reserveId(-1), reserveId(7)}).doesNotHaveDuplicates();
  }

  @Test
  void writesNothingWithoutAPreviousEpoch() throws IOException {
    Uuid id = reserveId(-1);
    assertThat(reserveId(-1)).isNotEqualTo(id);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void replacesADamagedId() throws IOException {
    Uuid id = reserveId(7);
    byte[] content = Files.readAllBytes(getFile());
    content[content.length - 1] ^= 1;
    Files.write(getFile(), content);
    assertThat(reserveId(7).high()).isNotEqualTo(id.high());
  }

  private Path getFile() {
    return directory.resolve("towline-registration-" + Uuid.ZERO);
  }

  private Uuid reserveId(long previousEpoch) throws IOException {
    return new PendingRegistration(LocalDisk.INSTANCE, directory, Uuid.ZERO)
        .reserveIncarnationId(previousEpoch, random);
  }
}
