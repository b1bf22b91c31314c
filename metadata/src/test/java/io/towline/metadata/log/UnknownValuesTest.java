package io.towline.metadata.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.Acl;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.TestRecords;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.feature.StockRelease;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import io.towline.protocol.metadata.ZkMigrationStateRecord;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnknownValuesTest {
  private static final byte UNKNOWN = 0;
  private static final ConfigResource GROUP = new ConfigResource(ConfigResource.GROUP, "readers");
  private static final ConfigRecord UNKNOWN_CONFIG =
      new ConfigRecord(UNKNOWN, "readers", "lost", "1");

  @Test
  void restoresAGroupConfigOfKafka39UnlessTheSnapshotHasALaterValue() {
    MetadataImage image =
        loadSnapshot(
            new ZkMigrationStateRecord((byte) 0),
            UNKNOWN_CONFIG,
            new ConfigRecord(ConfigResource.GROUP, "readers", "changed", "3"),
            new ConfigRecord(UNKNOWN, "readers", "changed", "2"));

    assertThat(image.configs().byResource()).hasSize(1);
    assertThat(image.configs().get(GROUP)).isEqualTo(Map.of("lost", "1", "changed", "3"));
  }

  @Test
  void dropsAGroupConfigThatAnotherReleaseHasOnlyCopied() {
    assertThat(loadSnapshot(UNKNOWN_CONFIG).configs().byResource()).isEmpty();
  }

  // Expected to fail: journal/bugs/migration/M-721-upgrade-restores-deleted-config.md
  @Test
  void copiedGroupConfigMatchesTheLog() {
    // A log with the config's deletion and one without it lead to the same snapshot.
    Map<String, String> undeleted = loadSnapshot(UNKNOWN_CONFIG).configs().get(GROUP);
    Map<String, String> deleted =
        loadSnapshot(MetadataVersion.V3_3_IV3, UNKNOWN_CONFIG).configs().get(GROUP);

    assertThatThrownBy(() -> assertThat(undeleted).containsKey("lost"))
        .isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> assertThat(deleted).isEmpty()).isInstanceOf(AssertionError.class);
  }

  @Test
  void restoresAnAclAndRemovesItsDuplicate() {
    Acl original = createAcl(AclOperation.TWO_PHASE_COMMIT.code());
    var firstId = new Uuid(1, 1);
    var secondId = new Uuid(2, 2);

    MetadataImage image =
        loadSnapshot(createAcl(UNKNOWN).toRecord(firstId), original.toRecord(secondId));

    assertThat(image.acls().byId().values()).containsExactly(original, original);
    MetadataImage emptied =
        TestRecords.replay(
            image,
            new RemoveAccessControlEntryRecord(firstId),
            new RemoveAccessControlEntryRecord(secondId));
    assertThat(emptied.acls().byId()).isEmpty();
  }

  /** A second value would make UNKNOWN ambiguous. */
  @Test
  void oldestReleaseLacksOnlyOneValueOfEachEnum() {
    StockRelease oldest = StockRelease.listSupporting(MetadataVersion.MINIMUM).getFirst();

    assertThat(ConfigResource.TYPES.stream().filter(type -> !oldest.hasResourceType(type)))
        .containsExactly(ConfigResource.GROUP);
    assertThat(
            Arrays.stream(AclOperation.values())
                .filter(value -> !oldest.hasOperation(value.code())))
        .containsExactly(AclOperation.TWO_PHASE_COMMIT);
  }

  private static Acl createAcl(byte operation) {
    return new Acl((byte) 5, "orders", (byte) 3, "User:application", "*", operation, (byte) 3);
  }

  private static MetadataImage loadSnapshot(MetadataRecord... records) {
    return loadSnapshot(MetadataVersion.V3_9_IV0, records);
  }

  /** Each record is a chunk of its own. */
  private static MetadataImage loadSnapshot(MetadataVersion version, MetadataRecord... records) {
    MetadataImageBuilder builder = TestRecords.createImage(version).toBuilder();
    var batch = new MetadataBatchBuilder();
    for (MetadataRecord record : records) {
      batch.append(record, MetadataVersion.V3_9_IV0, 0);
      BatchReplay.replaySnapshotBatches(builder, batch.build(), 100);
    }
    return builder.build();
  }
}
