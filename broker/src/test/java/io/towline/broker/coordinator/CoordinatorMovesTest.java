package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.client.BrokerLists;
import io.towline.coordinator.GroupCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The view of broker 1, which has no replica of the only partition. Broker 2 leads it. */
class CoordinatorMovesTest {
  private static final Uuid TOPIC_ID = new Uuid(1, 1);

  private final CoordinatorMoves moves = new CoordinatorMoves(GroupCoordinator.TOPIC, 1);
  private final MetadataImageBuilder metadata = MetadataImage.EMPTY.toBuilder();
  private long endOffset;

  CoordinatorMovesTest() {
    List.of(1, 2, 3).forEach(this::registerBroker);
    metadata.replay(new TopicRecord(GroupCoordinator.TOPIC, TOPIC_ID));
    metadata.replay(
        new PartitionRecordBuilder()
            .setTopicId(TOPIC_ID)
            .setPartitionId(0)
            .setReplicas(new int[] {2, 3})
            .setIsr(new int[] {2, 3})
            .setLeader(2)
            .setLeaderEpoch(0)
            .setPartitionEpoch(0)
            .build());
    moves.recordServingStart(buildImage(), -OVERLAP_MS);
  }

  @Test
  void listsEveryPartitionForOneOverlapPeriodAfterAStart() {
    assertThat(selectPartitions(-1)).isEqualTo(Map.of(2, List.of(0)));
    assertThat(moves.hasRecentlyReturned(1, -1)).isTrue();
    assertThat(selectPartitions(0)).isEmpty();
    assertThat(moves.hasRecentlyReturned(1, 0)).isFalse();
  }

  @Test
  void listsNoPartitionThatMovesBetweenOtherBrokers() {
    electLeaders(3);

    assertThat(selectPartitions(0)).isEmpty();
  }

  /** Broker 3 is stock: its registration has no Towline feature. */
  @Test
  void listsAPartitionForOneOverlapPeriodAfterItsMoveToStock() {
    electLeaders(1);
    assertThat(selectPartitions(OVERLAP_MS)).containsOnlyKeys(1);

    electLeaders(3);

    assertThat(selectPartitions(59_999)).isEqualTo(Map.of(3, List.of(0)));
    assertThat(selectPartitions(60_000)).isEmpty();
  }

  @Test
  void listsAPartitionThatHadNoLeader() {
    electLeaders(Partition.NO_LEADER);
    assertThat(selectPartitions(OVERLAP_MS)).containsOnlyKeys(Partition.NO_LEADER);

    electLeaders(3);
    assertThat(selectPartitions(OVERLAP_MS - 1)).containsOnlyKeys(3);
    assertThat(selectPartitions(OVERLAP_MS)).isEmpty();
  }

  @Test
  void listsAPartitionWhoseChangesOneImageCombines() {
    electLeaders(Partition.NO_LEADER, 3);

    assertThat(selectPartitions(0)).containsOnlyKeys(3);
  }

  @Test
  void listsThePartitionsOfABrokerThatTheClientDoesNotKnow() {
    assertThat(moves.selectPartitions(id -> id == 2, _ -> false, 0).indexesByLeader())
        .containsOnlyKeys(2);

    electLeaders(3);
    assertThat(moves.selectPartitions(id -> id == 2, _ -> false, 0).indexesByLeader())
        .containsOnlyKeys(3);
  }

  @Test
  void countsARestartWithinOneImageAsAReturn() {
    assertThat(moves.hasRecentlyReturned(2, 0)).isFalse();

    registerBroker(2);
    moves.applyImage(buildImage(), 0);

    assertThat(moves.hasRecentlyReturned(2, OVERLAP_MS - 1)).isTrue();
    assertThat(moves.hasRecentlyReturned(2, OVERLAP_MS)).isFalse();
  }

  @Test
  void delegatesOnlyToAPredecessorThatEveryBrokerListHas() {
    assertThat(moves.findPredecessor(0, 0)).isEmpty();
    electLeaders(3);
    assertThat(moves.findPredecessor(0, 0)).hasValue(2);

    registerBroker(2);
    moves.applyImage(buildImage(), 0);

    assertThat(moves.findPredecessor(0, BrokerLists.MAX_AGE_MS - 1)).isEmpty();
    assertThat(moves.findPredecessor(0, BrokerLists.MAX_AGE_MS)).hasValue(2);
  }

  @Test
  void delegatesOnlyForOneOverlapPeriodAfterItsReturn() {
    electLeaders(1);
    assertThat(moves.findDelegate(0, 0)).isEmpty();

    registerBroker(1);
    moves.applyImage(buildImage(), 0);

    assertThat(moves.findDelegate(0, OVERLAP_MS - 1)).hasValue(2);
    assertThat(moves.findDelegate(0, OVERLAP_MS)).isEmpty();
  }

  private Map<Integer, List<Integer>> selectPartitions(long nowMs) {
    return moves.selectPartitions(_ -> false, _ -> false, nowMs).indexesByLeader();
  }

  private void registerBroker(int brokerId) {
    metadata.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(brokerId)
            .setBrokerEpoch(endOffset)
            .setFenced(false)
            .build());
  }

  /** Publishes one image with all elections, at time 0. */
  private void electLeaders(int... leaderIds) {
    for (int leaderId : leaderIds) {
      metadata.replay(
          new PartitionChangeRecordBuilder()
              .setTopicId(TOPIC_ID)
              .setPartitionId(0)
              .setLeader(leaderId)
              .build());
    }
    moves.applyImage(buildImage(), 0);
  }

  private MetadataImage buildImage() {
    return metadata.build().withEndOffset(++endOffset);
  }
}
