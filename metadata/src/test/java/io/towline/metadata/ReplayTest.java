package io.towline.metadata;

import static io.towline.metadata.TestRecords.BROKER_EPOCH;
import static io.towline.metadata.TestRecords.TOPIC_ID;
import static io.towline.metadata.TestRecords.beginChange;
import static io.towline.metadata.TestRecords.beginPartition;
import static io.towline.metadata.TestRecords.beginRegistration;
import static io.towline.metadata.TestRecords.replay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.AbortTransactionRecord;
import io.towline.protocol.metadata.BeginTransactionRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.EndTransactionRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.FenceBrokerRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.ProducerIdsRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.metadata.UnregisterBrokerRecord;
import io.towline.protocol.metadata.UnregisterControllerRecord;
import io.towline.protocol.metadata.UserScramCredentialRecordBuilder;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReplayTest {
  private static final MetadataImage BASE = TestRecords.createImage(MetadataVersion.LATEST);
  private static final Uuid OTHER_ID = new Uuid(8, 8);

  @Test
  void everyChangeBumpsPartitionEpochAndAnyLeaderBumpsLeaderEpoch() {
    MetadataImage image =
        replay(
            BASE,
            beginChange().build(),
            beginChange().setLeader(1).build(),
            beginChange().setLeader(-1).build());

    Partition partition = image.getPartition(TOPIC_ID, 0);
    assertThat(partition.partitionEpoch()).isEqualTo(3);
    assertThat(partition.leaderEpoch()).isEqualTo(2);
    assertThat(partition.hasLeader()).isFalse();
    assertThat(BASE.getPartition(TOPIC_ID, 0).partitionEpoch()).isZero();
  }

  @Test
  void clearElrBumpsOnlyPartitionsThatHaveAnElr() {
    MetadataImage image =
        replay(
            BASE,
            beginPartition(TOPIC_ID, 1, 1, 2).setLastKnownElr(new int[] {2}).build(),
            new TopicRecord("other", OTHER_ID),
            beginPartition(OTHER_ID, 0, 1, 2).setEligibleLeaderReplicas(new int[] {2}).build(),
            new ClearElrRecord("orders"));

    assertThat(image.getPartition(TOPIC_ID, 0).partitionEpoch()).isZero();
    assertThat(image.getPartition(TOPIC_ID, 1).partitionEpoch()).isOne();
    assertThat(image.getPartitions(PartitionCondition.HAS_ELR))
        .extracting(entry -> entry.topic().name())
        .containsExactly("other");
    assertThat(replay(image, new ClearElrRecord("")).countPartitions(PartitionCondition.HAS_ELR))
        .isZero();
  }

  @Test
  void directoriesFromBeforeAssignmentFollowTheReplicaCount() {
    MetadataImage image = replay(BASE, beginChange().setReplicas(new int[] {1, 2, 3, 4}).build());

    assertThat(image.getPartition(TOPIC_ID, 0).directories())
        .hasSize(4)
        .containsOnly(DirectoryIds.MIGRATING);
  }

  @Test
  void removingATopicRemovesItsConfigsAndIndexEntries() {
    MetadataImage image =
        replay(
            BASE,
            new ConfigRecord(ConfigResource.TOPIC, "orders", "retention.ms", "1"),
            beginChange().setLeader(-1).build(),
            new RemoveTopicRecord(TOPIC_ID));

    assertThat(image.configs().byResource()).isEmpty();
    assertThat(image.getPartitionsOfBroker(1)).isEmpty();
    assertThat(image.countPartitions(PartitionCondition.LEADERLESS)).isZero();
    assertThat(image.partitionCount()).isZero();
  }

  @Test
  void findsNamesThatDifferOnlyInPeriodsAndUnderscores() {
    MetadataImage image =
        replay(BASE, new TopicRecord("a.b_c", OTHER_ID), new TopicRecord("x_y", new Uuid(9, 9)));

    assertThat(image.findCollidingTopicName("a_b.c")).isEqualTo("a.b_c");
    assertThat(image.findCollidingTopicName("x.y")).isEqualTo("x_y");
    assertThat(image.findCollidingTopicName("a.b_c")).isNull();
    assertThat(replay(image, new RemoveTopicRecord(OTHER_ID)).findCollidingTopicName("a_b_c"))
        .isNull();
  }

  @Test
  void openTransactionIsHiddenAndAbortKeepsLaterRecords() {
    MetadataImage open =
        replay(
            BASE,
            new BeginTransactionRecord(null),
            new RemoveTopicRecord(TOPIC_ID),
            new ProducerIdsRecord(1, 1, 1000));
    MetadataImage aborted = replay(open, new AbortTransactionRecord(null), beginChange().build());

    assertThat(open.getStableImage().getTopic("orders")).isNotNull();
    assertThat(open.getStableImage().endOffset()).isEqualTo(BASE.endOffset());
    assertThat(aborted.getPartition(TOPIC_ID, 0).partitionEpoch()).isOne();
    assertThat(aborted.nextProducerId()).isZero();
    assertThat(aborted.endOffset()).isEqualTo(BASE.endOffset() + 5);
    assertThat(replay(open, new EndTransactionRecord()).getStableImage().getTopic("orders"))
        .isNull();
  }

  @Test
  void listFromABuilderIgnoresLaterRecords() {
    MetadataImageBuilder builder = BASE.toBuilder();
    builder.replay(beginPartition(TOPIC_ID, 1, 3).build());
    List<PartitionEntry> entries = builder.getPartitionsOfBroker(3);

    builder.replay(beginChange().setReplicas(new int[] {1, 2, 4}).build());
    builder.replay(new RemoveTopicRecord(TOPIC_ID));

    assertThat(entries).hasSize(2).allMatch(entry -> entry.partition().hasReplica(3));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void refusesRecordsThatHaltStock(List<MetadataRecord> records) {
    MetadataImage before =
        replay(BASE, records.subList(0, records.size() - 1).toArray(MetadataRecord[]::new));

    assertThatThrownBy(() -> replay(before, records.getLast())).isInstanceOf(ReplayException.class);
  }

  @ParameterizedTest
  @MethodSource("listUnsafeAppends")
  void leaderRefusesRecordsThatReplayTolerates(MetadataRecord record) {
    MetadataImage old = TestRecords.createImage(MetadataVersion.MINIMUM);

    assertThat(replay(old, record).endOffset()).isEqualTo(old.endOffset() + 1);
    assertThatThrownBy(() -> old.toBuilder().apply(record)).isInstanceOf(ReplayException.class);
  }

  static Stream<List<MetadataRecord>> listFaults() {
    var acl = new Acl((byte) 2, "orders", (byte) 3, "User:a", "*", (byte) 3, (byte) 3);
    RegisterBrokerRecord withDirectory = beginRegistration(2).setLogDirs(List.of(OTHER_ID)).build();
    return Stream.of(
        List.of(new TopicRecord("orders", OTHER_ID)),
        List.of(beginPartition(OTHER_ID, 0, 1).build()),
        List.of(beginChange().setPartitionId(1).build()),
        List.of(new RemoveTopicRecord(OTHER_ID)),
        List.of(beginChange().setDirectories(List.of(OTHER_ID)).build()),
        List.of(beginChange().setLeaderRecoveryState((byte) 2).build()),
        List.of(new ClearElrRecord("missing")),
        List.of(new UnregisterBrokerRecord(2, BROKER_EPOCH)),
        List.of(new FenceBrokerRecord(1, BROKER_EPOCH + 1)),
        List.of(
            new BrokerRegistrationChangeRecord(
                1, BROKER_EPOCH, (byte) 2, (byte) 0, List.of(), null)),
        List.of(
            withDirectory, new RegisterBrokerRecordBuilder(withDirectory).setBrokerId(3).build()),
        List.of(beginRegistration(2).setLogDirs(List.of(OTHER_ID, OTHER_ID)).build()),
        List.of(new UnregisterControllerRecord(1)),
        List.of(new FeatureLevelRecord("metadata.version", (short) 34)),
        List.of(new FeatureLevelRecord("unknown.version", (short) 1)),
        List.of(new ProducerIdsRecord(1, 1, 1000), new ProducerIdsRecord(1, 1, 1000)),
        List.of(new RemoveAccessControlEntryRecord(OTHER_ID)),
        List.of(
            acl.toRecord(TOPIC_ID),
            acl.toRecord(OTHER_ID),
            new RemoveAccessControlEntryRecord(TOPIC_ID),
            new RemoveAccessControlEntryRecord(OTHER_ID)),
        List.of(new RemoveUserScramCredentialRecord("alice", (byte) 1)),
        List.of(new ConfigRecord(ConfigResource.BROKER, "one", "key", "value")),
        List.of(new BeginTransactionRecord(null), new BeginTransactionRecord(null)),
        List.of(new EndTransactionRecord()),
        List.of(new AbortTransactionRecord(null)));
  }

  static Stream<MetadataRecord> listUnsafeAppends() {
    return Stream.of(
        beginChange().setLeader(9).build(),
        beginChange().setReplicas(new int[] {1, 2, 2}).build(),
        beginChange().setEligibleLeaderReplicas(new int[] {2}).build(),
        beginChange().setDirectories(Collections.nCopies(3, DirectoryIds.UNASSIGNED)).build(),
        beginPartition(TOPIC_ID, 2, 1).build(),
        beginRegistration(2).setLogDirs(List.of(OTHER_ID)).build(),
        new UserScramCredentialRecordBuilder().build(),
        new RegisterControllerRecordBuilder().build(),
        new ClearElrRecord(""));
  }
}
