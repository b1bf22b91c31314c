package io.towline.simulator.cluster;

import io.towline.simulator.engine.Machine;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import java.util.List;
import java.util.Set;

/** Slows a machine's disk or link or cuts it off, once or in repeated periods. */
final class SlowMachines {
  private static final int MAX_PERIOD_COUNT = 6;

  private enum Kind {
    SLOW_DISK,
    SLOW_LINK,
    SILENT_MACHINE
  }

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private boolean isStopped;

  SlowMachines(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
  }

  void start(int meanIntervalMs) {
    var nodes =
        scheduler.getRandom().nextInt(5) == 0
            ? cluster.getQuorum().getNodes()
            : cluster.getBrokerNodes();
    boolean isFlapping = scheduler.getRandom().nextInt(3) == 0;
    if (isFlapping) {
      scheduler.countEvent("flapping machine");
    }
    runPeriods(
        scheduler.pickRandom(List.of(Kind.values())),
        scheduler.pickRandom(nodes).getMachine(),
        isFlapping ? MAX_PERIOD_COUNT : 1,
        isFlapping ? 2_000 : 8_000);
    scheduleUnlessStopped(
        scheduler.getRandom().nextInt(2 * meanIntervalMs), () -> start(meanIntervalMs));
  }

  /** Starts no further fault. The current ones end by themselves. */
  void stop() {
    isStopped = true;
  }

  private void runPeriods(Kind kind, Machine machine, int periodCount, long maxDurationMs) {
    long durationMs = scheduler.drawLogUniform(maxDurationMs / 8, maxDurationMs);
    scheduler.countEvent(kind.name());
    scheduler.trace(() -> "fault %s on %d for %d ms".formatted(kind, machine.getId(), durationMs));
    scheduler.scheduleMs(durationMs, injectFault(kind, machine));
    if (periodCount > 1) {
      scheduleUnlessStopped(
          durationMs + scheduler.drawLogUniform(maxDurationMs / 8, maxDurationMs),
          () -> runPeriods(kind, machine, periodCount - 1, maxDurationMs));
    }
  }

  /** Returns the action that ends the fault. */
  private Runnable injectFault(Kind kind, Machine machine) {
    SimulatedNetwork network = cluster.getQuorum().getNetwork();
    long delayUs = scheduler.drawLogUniform(30_000, 600_000);
    return switch (kind) {
      case SLOW_DISK -> {
        machine.addDiskLatencyUs(delayUs);
        yield () -> machine.addDiskLatencyUs(-delayUs);
      }
      case SLOW_LINK -> {
        machine.addLinkDelayUs(delayUs);
        yield () -> machine.addLinkDelayUs(-delayUs);
      }
      case SILENT_MACHINE -> {
        SimulatedNetwork.BlockRule blockRule = network.partition(Set.of(machine.getId()));
        yield () -> network.unblock(blockRule);
      }
    };
  }

  private void scheduleUnlessStopped(long delayMs, Runnable action) {
    scheduler.scheduleMs(
        delayMs,
        () -> {
          if (!isStopped) {
            action.run();
          }
        });
  }
}
