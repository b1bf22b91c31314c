package io.towline.metadata.log;

import static io.towline.metadata.TestRecords.beginChange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.ReplayException;
import io.towline.metadata.TestRecords;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireWriter;
import io.towline.protocol.metadata.BeginTransactionRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecordBuilder;
import io.towline.protocol.metadata.EndTransactionRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionRecord;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFramingTest {
  @ParameterizedTest
  @CsvSource({
    "7, 1, 0",
    "8, 2, 0",
    "16, 2, 0",
    "17, 3, 1",
    "22, 3, 1",
    "23, 3, 2",
    "29, 3, 2",
    "30, 4, 2"
  })
  void metadataVersionSelectsRecordVersions(
      int level, int registrationVersion, int partitionVersion) {
    MetadataVersion version = MetadataVersion.fromLevel(level);

    assertThat(getRecordVersion(TestRecords.beginRegistration(1).build(), version))
        .isEqualTo(registrationVersion);
    assertThat(getRecordVersion(beginChange().build(), version)).isEqualTo(partitionVersion);
  }

  @Test
  void registrationChangeHasTheLowestVersionThatHoldsIt() {
    var change = new BrokerRegistrationChangeRecordBuilder();

    assertThat(getRecordVersion(change.setFenced((byte) 1).build(), MetadataVersion.LATEST))
        .isZero();
    assertThat(
            getRecordVersion(
                change.setInControlledShutdown((byte) 1).build(), MetadataVersion.LATEST))
        .isOne();
    assertThat(
            getRecordVersion(
                change.setLogDirs(List.of(new Uuid(1, 1))).build(), MetadataVersion.LATEST))
        .isEqualTo(2);
    assertThat(
            getRecordVersion(change.setCordonedLogDirs(List.of()).build(), MetadataVersion.LATEST))
        .isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "00140000", "01060000", "01140100", "0114000000", "011400"})
  void refusesUnknownFrameTypeOrVersionAndWrongLength(String hex) {
    assertThatThrownBy(() -> RecordFraming.read(ByteBuffer.wrap(HexFormat.of().parseHex(hex))))
        .isInstanceOf(MalformedInputException.class);
  }

  // KAFKA-16583
  @Test
  void snapshotAfterReassignmentHoldsNoFieldNewerThanItsMetadataVersion() {
    MetadataImage image =
        TestRecords.replay(
            TestRecords.createImage(MetadataVersion.V3_6_IV2),
            beginChange()
                .setReplicas(new int[] {4, 1, 2, 3})
                .setAddingReplicas(new int[] {4})
                .build());

    ByteBuffer batch = new SnapshotBatches(image, 0).next();

    var partition = (PartitionRecord) RecordFraming.readBatches(batch).getLast();
    assertThat(partition.replicas()).containsExactly(4, 1, 2, 3);
    assertThat(partition.directories()).isEmpty();
  }

  @Test
  void refusesATransactionInASnapshot() {
    ByteBuffer batch =
        MetadataBatchBuilder.encode(
            List.of(new BeginTransactionRecord(null), new EndTransactionRecord()),
            MetadataVersion.LATEST,
            0);

    assertThatThrownBy(
            () -> BatchReplay.replaySnapshotBatches(MetadataImage.EMPTY.toBuilder(), batch, 10))
        .isInstanceOf(ReplayException.class);
  }

  private static int getRecordVersion(MetadataRecord record, MetadataVersion version) {
    var writer = new WireWriter();
    RecordFraming.write(writer, record, version);
    return writer.toBuffer().get(2);
  }
}
