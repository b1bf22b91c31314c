package io.towline.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedEnvironment;
import io.towline.broker.ScriptedLink;
import io.towline.broker.metadata.NameCheckFixture;
import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.transaction.ClusterAccess;
import io.towline.coordinator.transaction.NamedPartition;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.ClientIds;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionAdditionsTest implements ClusterAccess {
  private static final long IMAGE_OFFSET = 5;

  /** The coordinator leads no partition, so this error means that the request passed the check. */
  private static final ErrorCode ADMITTED = ErrorCode.NOT_COORDINATOR;

  private long quorumOffset = IMAGE_OFFSET + 1;

  /** In the image, broker 1 leads, 2 is in sync, and 3 is no replica. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "broker-2-fetcher",
        "broker-3-fetcher",
        "AddPartitionsManager-client-3",
        "unknown"
      })
  void refusesAnotherBrokerThanTheLeaderInALaggingImage(String clientId) {
    assertThat(addPartition(clientId)).isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"broker-1-fetcher", "AddPartitionsManager-client-1"})
  void admitsTheLeaderInALaggingImage(String clientId) {
    assertThat(addPartition(clientId)).isEqualTo(ADMITTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, IMAGE_OFFSET})
  void admitsOnlyInSyncBrokersIfNoLagIsKnown(long offset) {
    quorumOffset = offset;

    assertThat(addPartition("AddPartitionsManager-client-2")).isEqualTo(ADMITTED);
    assertThat(addPartition("AddPartitionsManager-client-3"))
        .isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
  }

  private ErrorCode addPartition(String clientId) {
    var topicId = new Uuid(1, 1);
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new TopicRecord("recreated", topicId));
    int[] replicas = {1, 2};
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(topicId)
            .setPartitionId(0)
            .setReplicas(replicas)
            .setIsr(replicas)
            .setLeader(1)
            .build());
    MetadataImage image = builder.build().withEndOffset(IMAGE_OFFSET);
    var fixture = new NameCheckFixture(image);
    fixture.quorumOffset = quorumOffset;
    ScriptedLink link = fixture.link;
    var environment = new ScriptedEnvironment(link, image);
    var coordinator =
        new TransactionCoordinator(
            new Config("test", Map.of("node.id", "1")), environment, this, new MemoryPool(1 << 20));
    var additions =
        new PartitionAdditions(coordinator, environment::getMetadata, fixture.nameCheck);
    var topic = new AddPartitionsToTxnRequest.Topic("recreated", new int[] {0});
    var transaction =
        new AddPartitionsToTxnRequest.Transaction("writer", 5, (short) 0, false, List.of(topic));

    var errors = additions.serveLeader(transaction, ClientIds.parseBrokerId(clientId));
    link.advanceTime(5_000);
    return errors.resultNow().apply(new NamedPartition(topic.name(), 0));
  }

  @Override
  public void allocateProducerId(LongConsumer callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void queryMetadataOffset(LongConsumer callback) {
    callback.accept(quorumOffset);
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
