package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.TopicNames;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StockCoordinatorWarningTest {
  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void warnsOnlyIfAStockBrokerHasAReplicaOfTheTransactionTopic(
      int replicaId, boolean expectsWarning) {
    var topicId = new Uuid(1, 1);
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(
        new RegisterBrokerRecordBuilder().setBrokerId(1).setIncarnationId(new Uuid(2, 2)).build());
    builder.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(2)
            .setIncarnationId(IncarnationIds.generate(new SplittableRandom(1)))
            .build());
    builder.replay(new TopicRecord(TopicNames.TRANSACTION_STATE, topicId));
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(topicId)
            .setPartitionId(0)
            .setReplicas(new int[] {replicaId})
            .setIsr(new int[] {replicaId})
            .setLeader(replicaId)
            .build());

    List<String> warnings =
        DurabilityChecks.findDurabilityRisks(
            new Config("test", Map.of("node.id", "1")), builder.build());

    assertThat(warnings.stream().anyMatch(warning -> warning.contains("KAFKA-20734")))
        .isEqualTo(expectsWarning);
  }
}
