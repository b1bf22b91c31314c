package io.towline.metadata.log;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnknownValuesTest {
  private static final byte UNKNOWN = 0;

  @Test
  void restoresAGroupConfigUnlessTheSnapshotHasALaterValue() {
    MetadataImage image =
        loadSnapshot(
            new ConfigRecord(UNKNOWN, "readers", "lost", "1"),
            new ConfigRecord(UNKNOWN, "readers", "changed", "2"),
            new ConfigRecord(ConfigResource.GROUP, "readers", "changed", "3"));

    assertThat(image.configs().byResource()).hasSize(1);
    assertThat(image.configs().get(new ConfigResource(ConfigResource.GROUP, "readers")))
        .isEqualTo(Map.of("lost", "1", "changed", "3"));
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
    MetadataImage stored =
        TestRecords.replay(TestRecords.createImage(MetadataVersion.V3_9_IV0), records);
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    new SnapshotBatches(stored, 0)
        .forEachRemaining(
            batch -> BatchReplay.replaySnapshotBatches(builder, batch, stored.endOffset()));
    return builder.build();
  }
}
