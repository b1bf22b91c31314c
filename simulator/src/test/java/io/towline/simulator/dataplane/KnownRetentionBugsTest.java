package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.lifecycle.ControllerClock;
import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataUpdate;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownRetentionBugsTest {
  // journal/bugs/replication/R-015-follower-clock.md
  @Test
  void deletesNothingByTheFastClockOfALeaderThatHasFollowedNoOtherController() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    cluster.setTopicConfig("retention.ms", Long.toString(TimeUnit.HOURS.toMillis(1)));
    cluster.writeAndCommit("a");
    ScriptedBroker leader = cluster.getBroker(1);
    long wrongTimeMs = Batches.TIMESTAMP + TimeUnit.HOURS.toMillis(2);
    var controllerClock = new ControllerClock(leader.getScheduler()::getNowMs, () -> false);
    controllerClock.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY, wrongTimeMs, true));
    LogStore store = leader.getReplica(0).getStore();
    leader.controllerClockMs = controllerClock::getTimeMs;
    store.applyRetention(wrongTimeMs);
    cluster.runFor(5 * ScriptedCluster.FETCH_TIMEOUT_MS);
    List<String> values = cluster.getBroker(2).readLog();

    assertThatThrownBy(() -> assertThat(values).contains("a")).isInstanceOf(AssertionError.class);
  }
}
