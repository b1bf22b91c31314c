package io.towline.storage.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessBindingTest {
  private static final Uuid DIRECTORY_ID = new Uuid(7, 7);
  private static final String FILE_NAME = DIRECTORY_ID + ".commits";

  @TempDir Path dataDirectory;
  @TempDir Path legacyDirectory;
  @TempDir Path memoryDirectory;

  @Test
  void trustsAWitnessInMemoryUntilItIsDeleted() throws IOException {
    assertThat(runNode(locateMemory("host"))).isFalse();
    assertThat(runNode(locateMemory("host"))).isTrue();
    Files.delete(openBinding(locateMemory("host")).getFile());
    assertThat(runNode(locateMemory("host"))).isFalse();
  }

  @Test
  void distrustsAWitnessAfterTheDirectoryRanOnAnotherHost() throws IOException {
    runNode(locateMemory("first"));
    assertThat(runNode(locateMemory("second"))).isFalse();
    assertThat(runNode(locateMemory("first"))).isFalse();
    assertThat(runNode(locateMemory("second"))).isFalse();
  }

  @Test
  void movesALegacyWitnessToMemoryWithoutTrustingIt() throws IOException {
    Path legacyFile = Files.writeString(legacyDirectory.resolve(FILE_NAME), "legacy");
    // The second iteration is a start after a crash before bind().
    for (int startCount = 0; startCount < 2; startCount++) {
      WitnessBinding binding = openBinding(locateMemory("host"));
      assertThat(binding.isTrusted()).isFalse();
      assertThat(binding.getFile()).hasContent("legacy");
    }
    runNode(locateMemory("host"));
    assertThat(legacyFile).doesNotExist();
    assertThat(runNode(locateMemory("host"))).isTrue();
  }

  @Test
  void distrustsAWitnessInMemoryAfterAnEarlierReleaseRan() throws IOException {
    runNode(locateMemory("host"));
    Files.writeString(legacyDirectory.resolve(FILE_NAME), "legacy");
    assertThat(runNode(locateMemory("host"))).isFalse();
  }

  @Test
  void trustsALegacyWitnessOnAnotherDeviceUntilARunWithoutIt() throws IOException {
    var location = new WitnessLocation.OtherDevice(dataDirectory, legacyDirectory);
    Files.writeString(legacyDirectory.resolve(FILE_NAME), "legacy");
    assertThat(runNode(location)).isTrue();
    assertThat(runNode(location)).isTrue();
    runNode(new WitnessLocation.OtherDevice(dataDirectory, memoryDirectory));
    assertThat(runNode(location)).isFalse();
  }

  private WitnessLocation locateMemory(String hostName) {
    return new WitnessLocation.Memory(
        dataDirectory, memoryDirectory.resolve(hostName), legacyDirectory);
  }

  private static WitnessBinding openBinding(WitnessLocation location) throws IOException {
    return new WitnessBinding(LocalDisk.INSTANCE, location, DIRECTORY_ID, "commits");
  }

  /** Returns whether the witness was trusted at the start. */
  private static boolean runNode(WitnessLocation location) throws IOException {
    WitnessBinding binding = openBinding(location);
    binding.bind();
    Files.writeString(binding.getFile(), "content");
    return binding.isTrusted();
  }
}
