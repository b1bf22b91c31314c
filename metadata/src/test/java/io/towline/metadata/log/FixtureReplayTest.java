package io.towline.metadata.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.WireWriter;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import io.towline.protocol.metadata.SupportedFeature;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads the logs and snapshots that stock wrote. */
class FixtureReplayTest {
  static final Path DISK = Path.of(System.getProperty("towline.root"), "fixtures/disk");
  static final String BROKER_SCENARIO =
      "4.4.0/controller-after-broker-scenario/__cluster_metadata-0/";
  static final String SEGMENT = "00000000000000000000.log";
  static final String SNAPSHOT = "00000000000000000099-0000000002.checkpoint";

  @Test
  void replayOfStockLogEqualsStockSnapshotAtItsOffset() throws IOException {
    MetadataImageBuilder fromLog = MetadataImage.EMPTY.toBuilder();
    MetadataImageBuilder fromSnapshot = MetadataImage.EMPTY.toBuilder();

    RecordBatch.split(read(BROKER_SCENARIO + SEGMENT)).stream()
        .filter(batch -> batch.endOffset() <= 99)
        .forEach(batch -> BatchReplay.replayLogBatch(fromLog, batch));
    BatchReplay.replaySnapshotBatches(fromSnapshot, read(BROKER_SCENARIO + SNAPSHOT), 99);

    Set<ByteBuffer> expected =
        encodeState(RecordFraming.readBatches(read(BROKER_SCENARIO + SNAPSHOT)));
    assertThat(fromLog.partitionCount()).isPositive();
    assertThat(encodeState(ImageRecords.list(fromLog.build()))).isEqualTo(expected);
    assertThat(encodeState(ImageRecords.list(fromSnapshot.build()))).isEqualTo(expected);
    assertThat(fromSnapshot.getBrokers()).extracting(Broker::registrationOffset).containsOnly(98L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {BROKER_SCENARIO, "4.4.0/controller-after-dynamic-scenario/__cluster_metadata-0/"})
  void stockRecordsPassLeaderChecksAndEncodeToTheSameBytes(String directory) throws IOException {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    for (RecordBatch batch : RecordBatch.split(read(directory + SEGMENT))) {
      for (RecordCursor cursor = batch.openCursor(); !batch.isControl() && cursor.next(); ) {
        MetadataRecord record = RecordFraming.read(cursor.requireValue());
        builder.apply(record);
        assertThat(encode(List.of(record))).containsExactly(cursor.requireValue());
      }
    }
    assertThat(builder.metadataVersion()).isEqualTo(MetadataVersion.LATEST);
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.1/formatted-static/bootstrap.checkpoint, 3.9",
    "4.0.2/formatted-static/bootstrap.checkpoint, 4.0.2",
    "4.4.0/formatted-static/__cluster_metadata-0/00000000000000000000-0000000000.checkpoint, 4.4-IV2"
  })
  void bootstrapRecordsEqualThoseOfStockFormat(String file, String release) throws IOException {
    assertThat(BootstrapRecords.create(MetadataVersion.parse(release), Map.of(), List.of()))
        .isEqualTo(BootstrapRecords.read(read(file)));
  }

  static ByteBuffer read(String file) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(DISK.resolve(file)));
  }

  /** Encodes records after sorting the feature lists, which stock keeps in hash order. */
  private static Set<ByteBuffer> encodeState(List<MetadataRecord> records) {
    return encode(
        records.stream()
            .<MetadataRecord>map(record ->
                switch (record) {
                  case RegisterBrokerRecord broker ->
                      new RegisterBrokerRecordBuilder(broker)
                          .setFeatures(sortFeatures(broker.features()))
                          .build();
                  case RegisterControllerRecord controller ->
                      new RegisterControllerRecordBuilder(controller)
                          .setFeatures(sortFeatures(controller.features()))
                          .build();
                  default -> record;
                })
            .toList());
  }

  private static List<SupportedFeature> sortFeatures(List<SupportedFeature> features) {
    return features.stream().sorted(Comparator.comparing(SupportedFeature::name)).toList();
  }

  private static Set<ByteBuffer> encode(List<MetadataRecord> records) {
    Set<ByteBuffer> values = new HashSet<>();
    for (MetadataRecord record : records) {
      var writer = new WireWriter();
      RecordFraming.write(writer, record, MetadataVersion.LATEST);
      values.add(writer.toBuffer());
    }
    return values;
  }
}
