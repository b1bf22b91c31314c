package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.PartitionId;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.share.AcknowledgedTopic;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareFetchRequestBuilder;
import io.towline.protocol.message.share.ShareFetchResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.simulator.quorum.QuorumNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShareDeliveryTest {
  private static final int RECORD_COUNT = 18;
  private static final int PARTITION_COUNT = 20;
  private static final int READ_BYTES = 512 << 10;
  private static final int READ_AHEAD_LIMIT_BYTES = 800_000;
  private static final List<String> MEMBER_IDS = List.of("first", "second", "third", "fourth");

  @Test
  void deliversTheRecordsThatAreOnlyInTheRemoteStore() {
    try (var fixture = new TieredFixture(Map.of())) {
      fixture.produceRecords(RECORD_COUNT);
      fixture.waitUntilTiered(16);
      assertThat(fixture.deleteRecords(2)).isEqualTo(ErrorCode.NONE);
      fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
      initializeState(fixture, fixture.id, 1, 0);

      assertThat(readAllValues(fixture))
          .isEqualTo(LongStream.range(2, RECORD_COUNT).boxed().toList());
    }
  }

  /** T-140: a consumer that has left its group keeps its session, and the partition loaded. */
  @Test
  void loadsAResetStateWithoutANewRecord() {
    try (var fixture = new TieredFixture(Map.of())) {
      fixture.produceRecords(RECORD_COUNT);
      fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
      initializeState(fixture, fixture.id, 1, RECORD_COUNT);
      assertThat(fetchValues(fixture, "former-member", fixture.id.topicId(), 1)).isEmpty();

      initializeState(fixture, fixture.id, 2, RECORD_COUNT - 1);

      assertThat(readAllValues(fixture)).containsExactly(RECORD_COUNT - 1L);
    }
  }

  /** T-142: each fetch confirmed all partitions, and delivered only the first. */
  @Test
  void deliversAllPartitionsThatHaveRecordsInOneResponse() {
    try (var fixture = new TieredFixture(Map.of())) {
      Uuid topicId = createWideTopic(fixture);
      assertThat(fetchValues(fixture, "member", topicId, PARTITION_COUNT)).isEmpty();
      for (int index = 0; index < PARTITION_COUNT; index++) {
        fixture.produceRecord(new PartitionId(topicId, index), index, 0);
      }

      assertThat(fetchValues(fixture, "member", topicId, PARTITION_COUNT)).hasSize(PARTITION_COUNT);
    }
  }

  /** T-360: a fetch read 512 KiB of each partition, and counted them afterwards. */
  @ParameterizedTest
  @CsvSource({"100000, 5, false", "100000, 5, true", "100000, 1000, true", "900000, 1000, true"})
  void deliversABacklogThatExceedsTheReadAheadMemory(
      int batchBytes, int maxRecords, boolean readsDisk) {
    int batchCount = Math.ceilDiv(READ_BYTES, batchBytes);
    try (var fixture = new TieredFixture(Map.of())) {
      Uuid topicId = createWideTopic(fixture);
      for (int value = 0; value < batchCount * PARTITION_COUNT; value++) {
        fixture.produceRecord(
            new PartitionId(topicId, value % PARTITION_COUNT), value, 0, batchBytes);
      }
      int leaderId = fixture.getPartition().leader();
      if (readsDisk) {
        fixture.restartBrokers();
      }
      ResourceBudget resources =
          requireNonNull(fixture.cluster.findBroker(leaderId)).getResources();
      MemoryPool readAhead = resources.getPool(MemoryOwner.SHARE_READ_AHEAD);
      MemoryPool groups = resources.getPool(MemoryOwner.GROUP_STATE);
      readAhead.setLimitBytes(READ_AHEAD_LIMIT_BYTES);

      var values = new ArrayList<Long>();
      fixture.waitUntil(() -> {
        var responses = new ArrayList<ShareFetchResponse>();
        for (String memberId : MEMBER_IDS) {
          fixture.cluster.sendRequest(
              fixture.cluster.getQuorum().getNode(leaderId),
              createFetch(memberId, topicId, PARTITION_COUNT, maxRecords),
              5_000,
              responses::add);
        }
        fixture.cluster.runUntil(
            () -> {
              assertThat(groups.getUsedBytes()).isLessThan(READ_BYTES);
              assertThat(readAhead.getUsedBytes())
                  .isLessThan(READ_AHEAD_LIMIT_BYTES + Math.max(READ_BYTES, batchBytes) + 2_000);
              return responses.size() == MEMBER_IDS.size();
            },
            5_000);
        responses.forEach(response -> values.addAll(listValues(response)));
        return values.size() >= batchCount * PARTITION_COUNT;
      });

      assertThat(values)
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(0, (long) batchCount * PARTITION_COUNT).boxed().toList());
      assertThat(readAhead.getUsedBytes()).isZero();
    }
  }

  /** T-543: each small fetch read 512 KiB, which were evicted before the partition's next turn. */
  @Test
  void shrinksTheReadsOfABacklogThatExceedsTheReadAheadMemory() {
    int batchBytes = 15_000;
    int recordCount = 40 * PARTITION_COUNT;
    try (var fixture = new TieredFixture(Map.of())) {
      Uuid topicId = createWideTopic(fixture);
      for (int value = 0; value < recordCount; value++) {
        fixture.produceRecord(
            new PartitionId(topicId, value % PARTITION_COUNT), value, 0, batchBytes);
      }
      QuorumNode leader = fixture.cluster.getQuorum().getNode(fixture.getPartition().leader());
      fixture.restartBrokers();
      requireNonNull(fixture.cluster.findBroker(leader.getId()))
          .getResources()
          .getPool(MemoryOwner.SHARE_READ_AHEAD)
          .setLimitBytes(2_000_000);
      long initialBytes = leader.getMachine().getDisk().getReadBytes();

      var values = new ArrayList<Long>();
      for (int epoch = 0; values.size() < recordCount && epoch < 2 * recordCount; epoch++) {
        ShareFetchRequest request =
            new ShareFetchRequestBuilder(
                    createFetch("member", topicId, epoch == 0 ? PARTITION_COUNT : 0, 1))
                .setShareSessionEpoch(epoch)
                .build();
        values.addAll(listValues(fixture.callNode(leader, request)));
      }

      assertThat(values).hasSize(recordCount).doesNotHaveDuplicates();
      assertThat(leader.getMachine().getDisk().getReadBytes() - initialBytes)
          .isBetween((long) recordCount * batchBytes / 2, 5L * recordCount * batchBytes);
    }
  }

  /** Creates the share group's state for a topic whose partitions have the fixture's leader. */
  private static Uuid createWideTopic(TieredFixture fixture) {
    fixture.callController(new CreateTopicsRequest(ShareClients.listTopics(), 0, false));
    int[] brokerIds = {fixture.getPartition().leader()};
    List<CreateTopicsRequest.Assignment> assignments =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new CreateTopicsRequest.Assignment(index, brokerIds))
            .toList();
    var topic = new CreateTopicsRequest.Topic("wide", -1, (short) -1, assignments, List.of());
    Uuid topicId =
        fixture
            .callController(new CreateTopicsRequest(List.of(topic), 0, false))
            .topics()
            .getFirst()
            .topicId();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      initializeState(fixture, new PartitionId(topicId, index), 1, 0);
    }
    return topicId;
  }

  private static void initializeState(
      TieredFixture fixture, PartitionId id, int stateEpoch, long startOffset) {
    var topic =
        new InitializeShareGroupStateRequest.Topic(
            id.topicId(),
            List.of(
                new InitializeShareGroupStateRequest.Partition(
                    id.index(), stateEpoch, startOffset)));
    var initialization = new InitializeShareGroupStateRequest("group", List.of(topic));
    // A reset is refused once on each connection.
    List<SimulatedSender> senders =
        fixture.cluster.getBrokerNodes().stream()
            .map(node -> new SimulatedSender(fixture.cluster.connectClient(node), Runnable::run))
            .toList();
    fixture.waitUntil(() ->
        senders.stream()
            .anyMatch(sender -> {
              var response = sender.send(initialization, 5_000);
              fixture.cluster.runUntil(response::isDone, 5_000);
              return response.resultNow().results().getFirst().partitions().getFirst().errorCode()
                  == 0;
            }));
  }

  private static List<Long> readAllValues(TieredFixture fixture) {
    var values = new ArrayList<Long>();
    fixture.waitUntil(() -> {
      values.addAll(fetchValues(fixture, "member", fixture.id.topicId(), 1));
      return values.contains(RECORD_COUNT - 1L);
    });
    return values;
  }

  private static List<Long> fetchValues(
      TieredFixture fixture, String memberId, Uuid topicId, int partitionCount) {
    return listValues(
        fixture.callLeader(createFetch(memberId, topicId, partitionCount, 5 * partitionCount)));
  }

  private static ShareFetchRequest createFetch(
      String memberId, Uuid topicId, int partitionCount, int maxRecords) {
    List<AcknowledgedTopic.Partition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new AcknowledgedTopic.Partition(index, List.of()))
            .toList();
    return new ShareFetchRequestBuilder()
        .setGroupId("group")
        .setMemberId(memberId)
        .setMaxWaitMs(500)
        .setMaxRecords(maxRecords)
        .setTopics(List.of(new AcknowledgedTopic(topicId, partitions)))
        .build();
  }

  private static List<Long> listValues(ShareFetchResponse response) {
    var values = new ArrayList<Long>();
    for (ShareFetchResponse.Topic topic : response.responses()) {
      for (ShareFetchResponse.Partition result : topic.partitions()) {
        RecordBatch.split(result.records().toBuffer())
            .forEach(batch -> values.add(RecordTracker.readValue(batch)));
      }
    }
    return values;
  }
}
