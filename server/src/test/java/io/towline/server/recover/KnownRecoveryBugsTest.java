package io.towline.server.recover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.disk.DirectorySummary;
import io.towline.storage.EpochCache;
import io.towline.storage.MetaProperties;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownRecoveryBugsTest {
  private static final Instant FIRST_TIME = Instant.parse("2027-01-01T00:00:00Z");

  /** The clock at a second restore of the same backup, which is a day behind the first. */
  private static final Instant WRONG_TIME = FIRST_TIME.minus(Duration.ofDays(1));

  // journal/bugs/other/U-003-recovery-reuses-counters.md
  @Test
  void secondRestoreWithAWrongClockGetsALaterQuorumEpoch() {
    var log = new LogView(0, new LogPosition(9, 3), EpochCache.EMPTY, List.of(), LogTail.EMPTY);
    var summary = new DirectorySummary(3, log, VoterHistory.createStatic(VoterSet.EMPTY), null);
    var identity = new MetaProperties("cluster", 1, new Uuid(1, 1));
    var copies = List.of(new RecoveryPlan.Copy(Path.of("backup"), identity, summary));

    int firstEpoch = new RecoveryPlan(copies, FIRST_TIME).chooseEpoch();
    int secondEpoch = new RecoveryPlan(copies, WRONG_TIME).chooseEpoch();

    assertThatThrownBy(() -> assertThat(secondEpoch).isGreaterThan(firstEpoch))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/other/U-003-recovery-reuses-counters.md
  @Test
  void secondRestoreWithAWrongClockGetsLaterProducerIds() {
    long firstId = recoverNextProducerId(FIRST_TIME);
    assertThat(recoverNextProducerId(FIRST_TIME.plusSeconds(60))).isGreaterThan(firstId);
    long secondId = recoverNextProducerId(WRONG_TIME);

    assertThatThrownBy(() -> assertThat(secondId).isGreaterThan(firstId))
        .isInstanceOf(AssertionError.class);
  }

  private static long recoverNextProducerId(Instant now) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level()));
    MetadataImage backup = builder.build().withEndOffset(0);
    return RecoveryRecordsTest.recoverImage(backup, now, MetadataImage.EMPTY).nextProducerId();
  }
}
