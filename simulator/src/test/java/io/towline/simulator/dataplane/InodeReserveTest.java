package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.FullDiskTest.getStore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.storage.space.SpaceStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests for empty partitions on a leader with 120 free inodes and a reserve of 100. */
class InodeReserveTest {
  private static final int PARTITION_COUNT = 30;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(PARTITION_COUNT);
  private final ScriptedBroker leader = cluster.getBroker(1);

  InodeReserveTest() throws IOException {
    leader.disk.setInodeCapacity(1_000);
    for (int index = 0; countFreeInodes() > 120; index++) {
      leader.disk.createDirectory(Path.of("/foreign-" + index));
    }
    assertThat(measureLevel()).isEqualTo(SpaceStatus.Level.NORMAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 12})
  void acceptsARequestThatCrossesTheReserve(int version) throws IOException {
    assertThat(produceToPartitions(10, version)).containsOnly(ErrorCode.NONE.code());
    assertThat(measureLevel()).isEqualTo(SpaceStatus.Level.FULL);
  }

  @Test
  void acceptsThePartitionsThatFitInHalfOfTheReserve() throws IOException {
    List<Short> errorCodes = produceToPartitions(PARTITION_COUNT, 12);

    assertThat(errorCodes.subList(0, 14)).containsOnly(ErrorCode.NONE.code());
    assertThat(errorCodes.subList(14, PARTITION_COUNT))
        .containsOnly(ErrorCode.NOT_ENOUGH_REPLICAS.code());
    assertThat(measureLevel()).isEqualTo(SpaceStatus.Level.FULL);
    getStore(leader).checkpoint();
    assertThat(countFreeInodes()).isGreaterThanOrEqualTo(50);
  }

  // Expected to fail: journal/bugs/storage/D-1121-refusal-above-inode-reserve.md
  @Test
  void reportsAFullDirectoryAfterItHasRefusedAWholeRequest() throws IOException {
    assertThat(produceToPartitions(PARTITION_COUNT, 7))
        .containsOnly(ErrorCode.NOT_ENOUGH_REPLICAS.code());
    SpaceStatus.Level level = measureLevel();

    assertThatThrownBy(() -> assertThat(level).isEqualTo(SpaceStatus.Level.FULL))
        .isInstanceOf(AssertionError.class);
  }

  private List<Short> produceToPartitions(int partitionCount, int version) throws IOException {
    List<ProduceRequest.Partition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index ->
                new ProduceRequest.Partition(index, new Records.Memory(Batches.createBatch("a"))))
            .toList();
    var response =
        leader.produce(
            new ProduceRequest.Topic(ScriptedCluster.TOPIC, Uuid.ZERO, partitions), -1, version);
    cluster.runFor(ScriptedCluster.PRODUCE_TIMEOUT_MS);
    assertThat(response).isDone();
    return response.join().responses().getFirst().partitionResponses().stream()
        .map(partition -> partition.errorCode())
        .toList();
  }

  private SpaceStatus.Level measureLevel() throws IOException {
    getStore(leader).getSpace().measure();
    return getStore(leader).getSpace().getStatus().level();
  }

  private long countFreeInodes() {
    return leader.disk.getInodeCounts(leader.paths.getFirst()).freeCount();
  }
}
