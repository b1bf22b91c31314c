package io.towline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.fault.FaultKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The fixed set of seeds. {@code scripts/simulate} runs more. */
class QuorumScenarioTest {
  private static final int SEED_COUNT = 2000;

  @Test
  void keepsEveryPromiseUnderEveryFault() {
    SeedSuite.assertSeedsPass("quorum", new QuorumScenario(), SEED_COUNT)
        .assertReached(Stream.of(FaultKind.values()).map(FaultKind::name).toArray(String[]::new))
        .assertReached(
            "log truncated",
            "snapshot installed",
            "voter added",
            "voter removed",
            "kraft.version upgraded",
            "mixed quorum",
            "flapping machine",
            "handover for SLOW_LINK",
            "handover for UNREACHABLE_FOR_BROKERS",
            "handover for DISK_STALL",
            "recovered from a wiped majority");
  }

  @Test
  void keepsEveryPromiseWithRelays() {
    SeedSuite.assertSeedsPass("quorum-relays", QuorumScenario.createWithRelays(), 400)
        .assertReached(
            "records from a follower",
            "records from a relay",
            "snapshot chunk from a follower",
            "mixed quorum",
            "recovered from a wiped majority");
  }

  @Test
  void replaysSeedExactly() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(recordTrace(seed)).isNotEmpty().isEqualTo(recordTrace(seed));
    }
  }

  @Test
  void tracingDoesNotChangeRun() {
    var traced = new Scheduler(7);
    traced.setTraceConsumer(_ -> {});
    new QuorumScenario().run(traced, true);
    var untraced = new Scheduler(7);
    new QuorumScenario().run(untraced, false);

    assertThat(traced.getEventCount()).isEqualTo(untraced.getEventCount());
  }

  private static List<String> recordTrace(long seed) {
    var lines = new ArrayList<String>();
    var scheduler = new Scheduler(seed);
    scheduler.setTraceConsumer(line -> lines.add(scheduler.getNowUs() + " " + line));
    new QuorumScenario().run(scheduler, true);
    return lines;
  }
}
