package io.towline.server.recover;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.disk.DirectorySummary;
import io.towline.storage.EpochCache;
import io.towline.storage.MetaProperties;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
  @Test
  void secondRestoreOfOneBackupGetsALaterEpoch() {
    var log = new LogView(0, new LogPosition(9, 3), EpochCache.EMPTY, List.of(), LogTail.EMPTY);
    var copies =
        List.of(
            new RecoveryPlan.Copy(
                Path.of("backup"),
                new MetaProperties("cluster", 1, new Uuid(1, 1)),
                new DirectorySummary(3, log, VoterHistory.createStatic(VoterSet.EMPTY), null)));
    Instant firstTime = Instant.parse("2027-01-01T00:00:00Z");

    assertThat(new RecoveryPlan(copies, firstTime.plusSeconds(60)).chooseEpoch())
        .isGreaterThan(new RecoveryPlan(copies, firstTime).chooseEpoch() + 50);
  }
}
