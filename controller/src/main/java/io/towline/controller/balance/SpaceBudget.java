package io.towline.controller.balance;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.plan.Move;
import io.towline.controller.balance.plan.PlanInput;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps copies within the free space of their destinations' volumes. A plan only estimates it,
 * because a broker chooses a replica's directory itself and other logs grow meanwhile.
 */
final class SpaceBudget {
  /** A broker's sample, which lacks the moves that have completed since. */
  private record SampleId(int brokerId, long timeMs) {}

  private final int maxDiskPercent;

  /** The bytes of running moves that each broker's sample lacks. */
  private final Map<Integer, Long> runningBytes = new HashMap<>();

  private final Map<SampleId, Long> completedBytes = new HashMap<>();
  private Map<Integer, BrokerLoad> loads = Map.of();

  SpaceBudget(int maxDiskPercent) {
    this.maxDiskPercent = maxDiskPercent;
  }

  /** Starts a step, in which every copying move is charged again. */
  void beginStep(Map<Integer, BrokerLoad> latestLoads) {
    loads = latestLoads;
    runningBytes.clear();
    completedBytes
        .keySet()
        .removeIf(sample -> {
          BrokerLoad load = loads.get(sample.brokerId());
          return load == null || load.timeMs() != sample.timeMs();
        });
  }

  /** Returns whether {@code move} fits even if all unmeasured copies share its volume. */
  boolean hasSpace(Move move) {
    int percent = PlanInput.getLimitPercent(move.reason(), maxDiskPercent);
    for (int brokerId : move.listAddedReplicas()) {
      BrokerLoad load = loads.get(brokerId);
      if (load != null
          && move.sizeBytes()
                  + runningBytes.getOrDefault(brokerId, 0L)
                  + completedBytes.getOrDefault(new SampleId(brokerId, load.timeMs()), 0L)
              > load.volumes().getMinHeadroomBytes(percent)) {
        return false;
      }
    }
    return true;
  }

  void chargeRunningMove(MetadataView image, Move move) {
    for (int brokerId : move.listAddedReplicas()) {
      BrokerLoad load = loads.get(brokerId);
      if (load != null) {
        runningBytes.merge(brokerId, getRemainingBytes(image, move, load), Long::sum);
      }
    }
  }

  void chargeCompletedMove(MetadataView image, Move move) {
    for (int brokerId : move.listAddedReplicas()) {
      BrokerLoad load = loads.get(brokerId);
      if (load != null) {
        completedBytes.merge(
            new SampleId(brokerId, load.timeMs()), getRemainingBytes(image, move, load), Long::sum);
      }
    }
  }

  /**
   * Returns whether the rest of a copy would take its volume more than halfway from the move's
   * limit to 100%, or into its reserve. Either exceeds the plan's limit, which keeps the next plan
   * from repeating the move.
   */
  boolean willOverflow(MetadataView image, Move move) {
    PartitionEntry entry = MoveExecutor.findEntry(image, move.topicId(), move.index());
    int percent =
        PlanInput.getEvacuationPercent(PlanInput.getLimitPercent(move.reason(), maxDiskPercent));
    for (int brokerId : move.listAddedReplicas()) {
      BrokerLoad load = loads.get(brokerId);
      if (entry != null && load != null && !entry.partition().isInIsr(brokerId)) {
        int volumeIndex = load.findVolumeIndex(BrokerLoad.createKey(entry.topic(), move.index()));
        if (getRemainingBytes(image, move, load)
            > load.volumes().getProducibleBytes(volumeIndex, percent)) {
          return true;
        }
      }
    }
    return false;
  }

  private static long getRemainingBytes(MetadataView image, Move move, BrokerLoad load) {
    Topic topic = image.getTopic(move.topicId());
    return topic == null
        ? 0
        : Math.max(
            0, move.sizeBytes() - load.getSizeBytes(BrokerLoad.createKey(topic, move.index())));
  }
}
