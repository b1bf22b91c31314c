package io.towline.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.AccessControlEntryRecordBuilder;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.DelegationTokenRecordBuilder;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.QuotaEntityPart;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.metadata.UserScramCredentialRecordBuilder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class MetadataSizeTest {
  private static final Uuid ID = new Uuid(1, 1);
  private static final String TEXT = "x".repeat(10_000);
  private static final List<QuotaEntityPart> ENTITY =
      List.of(new QuotaEntityPart(QuotaEntity.USER, TEXT));

  private final MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();

  static Stream<Arguments> listAdditionsAndRemovals() {
    return Stream.of(
        Arguments.of(
            new ConfigRecord(ConfigResource.GROUP, "group", "key", TEXT),
            new ConfigRecord(ConfigResource.GROUP, "group", "key", null)),
        Arguments.of(
            new AccessControlEntryRecordBuilder().setId(ID).setPrincipal(TEXT).build(),
            new RemoveAccessControlEntryRecord(ID)),
        Arguments.of(
            new UserScramCredentialRecordBuilder()
                .setName("user")
                .setSalt(TEXT.getBytes(UTF_8))
                .build(),
            new RemoveUserScramCredentialRecord("user", (byte) 0)),
        Arguments.of(
            new DelegationTokenRecordBuilder()
                .setTokenId("token")
                .setRenewers(List.of(TEXT))
                .build(),
            new RemoveDelegationTokenRecord("token")),
        Arguments.of(
            new ClientQuotaRecord(ENTITY, "key", 1, false),
            new ClientQuotaRecord(ENTITY, "key", 0, true)));
  }

  @ParameterizedTest
  @MethodSource("listAdditionsAndRemovals")
  void countsAnEntryOnceUntilItIsRemoved(MetadataRecord addition, MetadataRecord removal) {
    builder.replay(addition);
    long sizeBytes = builder.estimateSizeBytes();
    builder.replay(addition);
    assertThat(builder.build().estimateSizeBytes())
        .isEqualTo(sizeBytes)
        .isGreaterThan(TEXT.length());

    builder.replay(removal);
    assertThat(builder.estimateSizeBytes()).isZero();
  }

  @Test
  void fitsTwelveThousandTopicsOfAHundredPartitionsInAFifthOfOneGibibyte() {
    int[] replicas = {1, 2, 3};
    builder.replay(new TopicRecord("shipments-of-region-12000", ID));
    builder.replay(
        new ConfigRecord(
            ConfigResource.TOPIC, "shipments-of-region-12000", "retention.ms", "1000"));
    for (int index = 0; index < 100; index++) {
      builder.replay(
          new PartitionRecordBuilder()
              .setTopicId(ID)
              .setPartitionId(index)
              .setReplicas(replicas)
              .setIsr(replicas)
              .setLeader(1)
              .build());
    }
    assertThat(12_000 * builder.estimateSizeBytes()).isBetween(186_000_000L, (1L << 30) / 5);

    builder.replay(new RemoveTopicRecord(ID));
    assertThat(builder.estimateSizeBytes()).isZero();
  }
}
