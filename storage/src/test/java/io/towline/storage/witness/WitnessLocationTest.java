package io.towline.storage.witness;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessLocationTest {
  @TempDir Path directory;

  @Test
  void choosesADirectoryInMemoryForEachDataDirectoryByDefault() throws IOException {
    var config = new Config("test", Map.of());
    WitnessLocation first = WitnessLocation.choose(config, directory.resolve("first"));
    WitnessLocation second = WitnessLocation.choose(config, directory.resolve("second"));
    assertThat(first).isInstanceOf(WitnessLocation.Memory.class);
    assertThat(first.directory()).isNotEqualTo(second.directory());
  }

  @Test
  void choosesMemoryIfTheConfiguredDirectorySharesTheDevice() throws IOException {
    Path configured = directory.resolve("missing/witness");
    assertThat(chooseLocation(configured))
        .isEqualTo(
            new WitnessLocation.Memory(
                directory, MemoryWitnesses.getDirectory(directory), configured));
  }

  @Test
  void choosesAConfiguredDirectoryOnAnotherDevice() throws IOException {
    Path configured = Path.of("/dev/shm/never-created");
    assertThat(chooseLocation(configured))
        .isEqualTo(new WitnessLocation.OtherDevice(directory, configured));
  }

  @Test
  void resolvesPartitionsAndLogicalVolumesToTheirDevice() throws IOException {
    Path device = Files.createDirectories(directory.resolve("sda")).toRealPath();
    Path partition = Files.createDirectories(device.resolve("sda1"));
    Files.createFile(partition.resolve("partition"));
    Path lowerDevices = Files.createDirectories(directory.resolve("dm-0/slaves"));
    Files.createSymbolicLink(lowerDevices.resolve("sda1"), partition);
    Files.createSymbolicLink(directory.resolve("8:1"), partition);
    Files.createSymbolicLink(directory.resolve("253:0"), directory.resolve("dm-0"));

    var devices = new Devices(directory);
    assertThat(devices.listDevices("8:1")).containsExactly(device);
    assertThat(devices.listDevices("253:0")).containsExactly(device);
    assertThat(devices.listDevices("0:25")).doesNotContain(device).hasSize(1);
  }

  private WitnessLocation chooseLocation(Path configured) throws IOException {
    return WitnessLocation.choose(
        new Config("test", Map.of("towline.witness.dir", configured.toString())), directory);
  }
}
