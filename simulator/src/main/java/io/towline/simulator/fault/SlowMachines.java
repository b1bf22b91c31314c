package io.towline.simulator.fault;

import io.towline.simulator.engine.Machine;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Slows a machine's disk or link or cuts it off, once or in repeated periods. */
public final class SlowMachines {
  private static final int MAX_PERIOD_COUNT = 6;

  private enum Kind {
    SLOW_DISK,
    SLOW_LINK,
    SILENT_MACHINE,
    /** Cuts the links between the machine and the nodes of the other role. */
    SILENT_FOR_OTHER_ROLE
  }

  private final QuorumCluster cluster;
  private final Supplier<List<QuorumNode>> preferredNodes;
  private final Scheduler scheduler;
  private boolean isStopped;

  /** Four of five faults hit one of the {@code preferredNodes}, if there is one. */
  public SlowMachines(QuorumCluster cluster, Supplier<List<QuorumNode>> preferredNodes) {
    this.preferredNodes = preferredNodes;
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
  }

  public void start(int meanIntervalMs) {
    List<QuorumNode> nodes = preferredNodes.get();
    if (scheduler.getRandom().nextInt(5) == 0 || nodes.isEmpty()) {
      nodes = cluster.getNodes();
    }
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
  public void stop() {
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
    SimulatedNetwork network = cluster.getNetwork();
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
      case SILENT_FOR_OTHER_ROLE -> {
        int controllerCount = cluster.getSpec().getControllerCount();
        SimulatedNetwork.BlockRule blockRule =
            network.block(message ->
                (message.sourceId() == machine.getId()
                        || message.destinationId() == machine.getId())
                    && (message.sourceId() > controllerCount)
                        != (message.destinationId() > controllerCount));
        yield () -> network.unblock(blockRule);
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
