package io.towline.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.transaction.NamedPartition;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionAdditionsTest {
  @Test
  void refusesALeaderThatIsNotInSyncInTheCoordinatorsImage() {
    var topicId = new Uuid(1, 1);
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new TopicRecord("orders", topicId));
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(topicId)
            .setPartitionId(0)
            .setReplicas(new int[] {1})
            .setIsr(new int[] {1})
            .setLeader(1)
            .build());
    MetadataImage image = builder.build();
    var transaction =
        new AddPartitionsToTxnRequest.Transaction(
            "writer",
            5,
            (short) 0,
            false,
            List.of(new AddPartitionsToTxnRequest.Topic("orders", new int[] {0})));

    var errors =
        new PartitionAdditions(/* coordinator= */ null, () -> image).serveLeader(transaction, 2);

    assertThat(errors.resultNow().apply(new NamedPartition("orders", 0)))
        .isEqualTo(ErrorCode.COORDINATOR_NOT_AVAILABLE);
  }
}
