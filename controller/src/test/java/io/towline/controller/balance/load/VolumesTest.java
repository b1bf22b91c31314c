package io.towline.controller.balance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsResponse.Directory;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each directory is on a volume of 1,000 MB. */
class VolumesTest {
  private static final long MB = 1_000_000;

  private static Directory createDirectory(String path, long usableMb, int... logSizesMb) {
    List<DescribeLogDirsResponse.Partition> logs =
        Arrays.stream(logSizesMb)
            .mapToObj(size -> new DescribeLogDirsResponse.Partition(size, size * MB, 0, false))
            .toList();
    var topic = new DescribeLogDirsResponse.Topic("events", logs);
    return new Directory((short) 0, path, List.of(topic), 1_000 * MB, usableMb * MB, false);
  }

  private static Volumes createVolumes(boolean isTowline, Directory... directories) {
    return new Volumes(new DescribeLogDirsResponse(0, (short) 0, List.of(directories)), isTowline);
  }

  @Test
  void countsDirectoriesOnOneVolumeOnce() {
    // A write has used 1 MB between the two measurements.
    Volumes volumes =
        createVolumes(false, createDirectory("/a", 600, 300), createDirectory("/b", 599, 100));

    assertThat(volumes.getTotalBytes()).isEqualTo(1_000 * MB);
    assertThat(volumes.getUsableBytes()).isEqualTo(599 * MB);
    assertThat(volumes.countCandidates()).isOne();
  }

  @Test
  void distinguishesEqualVolumesWhoseLogsExceedTheUsedSpaceOfOne() {
    Volumes volumes =
        createVolumes(false, createDirectory("/a", 600, 400), createDirectory("/b", 600, 400));

    assertThat(volumes.getUsableBytes()).isEqualTo(1_200 * MB);
    assertThat(volumes.countCandidates()).isEqualTo(2);
  }

  @Test
  void expectsOnlyATowlineBrokerToAvoidAVolumeThatIsLowOnSpace() {
    Directory[] directories = {createDirectory("/a", 100, 900), createDirectory("/b", 1_000)};

    assertThat(createVolumes(true, directories).getMinHeadroomBytes(80)).isEqualTo(800 * MB);
    assertThat(createVolumes(false, directories).getMinHeadroomBytes(80)).isEqualTo(-100 * MB);
  }

  @Test
  void leavesTheReserveFreeInADrain() {
    Volumes volumes = createVolumes(true, createDirectory("/a", 500, 500));

    assertThat(volumes.getMinHeadroomBytes(80)).isEqualTo(300 * MB);
    assertThat(volumes.getMinHeadroomBytes(90)).isEqualTo(375 * MB);
    assertThat(volumes.getProducibleBytes(0, 95)).isEqualTo(400 * MB);
  }

  @Test
  void listsAFillingVolumeOnlyIfTheOthersCannotRelieveIt() {
    Directory filling = createDirectory("/a", 100, 200, 700);

    assertThat(
            createVolumes(true, filling, createDirectory("/b", 500, 500)).listOverflowing(85, 80))
        .isEmpty();
    assertThat(
            createVolumes(true, filling, createDirectory("/b", 350, 650)).listOverflowing(85, 80))
        .containsExactly(0);
    assertThat(createVolumes(true, filling).listOverflowing(85, 80)).containsExactly(0);
  }
}
