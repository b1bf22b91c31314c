package io.towline.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.ScriptedEnvironment;
import io.towline.broker.ScriptedLink;
import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.transaction.ClusterAccess;
import io.towline.coordinator.transaction.NamedPartition;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersResponse;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownAdditionBugsTest implements ClusterAccess {
  private static final int UNNAMED_LEADER_ID = -1;

  // journal/bug-T-15-marker-to-deleted-topic.md
  @Test
  void refusesAStockLeaderThatIsNotInSyncInTheCoordinatorsImage() {
    var topicId = new Uuid(1, 1);
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new TopicRecord("recreated", topicId));
    int[] replicas = {1};
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(topicId)
            .setPartitionId(0)
            .setReplicas(replicas)
            .setIsr(replicas)
            .setLeader(1)
            .build());
    var link = new ScriptedLink();
    var environment = new ScriptedEnvironment(link, builder.build());
    var coordinator =
        new TransactionCoordinator(
            new Config("test", Map.of("node.id", "1")), environment, this, new MemoryPool(1 << 20));
    var additions = new PartitionAdditions(coordinator, environment::getMetadata);
    var topic = new AddPartitionsToTxnRequest.Topic("recreated", new int[] {0});
    var transaction =
        new AddPartitionsToTxnRequest.Transaction("writer", 5, (short) 0, false, List.of(topic));
    var partition = new NamedPartition(topic.name(), 0);

    var named = additions.serveLeader(transaction, 2);
    var unnamed = additions.serveLeader(transaction, UNNAMED_LEADER_ID);
    link.advanceTime(5_000);
    assertThat(named.resultNow().apply(partition)).isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
    ErrorCode error = unnamed.resultNow().apply(partition);

    // The coordinator leads no partition, so NOT_COORDINATOR means that the request passed the
    // check.
    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("NOT_COORDINATOR");
  }

  @Override
  public void allocateProducerId(LongConsumer callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void queryMetadataOffset(LongConsumer callback) {
    callback.accept(100);
  }

  @Override
  public void sendMarker(
      int brokerId,
      WriteTxnMarkersRequest.Marker marker,
      BooleanSupplier isCancelled,
      Consumer<List<WriteTxnMarkersResponse.Topic>> callback) {
    throw new UnsupportedOperationException();
  }
}
