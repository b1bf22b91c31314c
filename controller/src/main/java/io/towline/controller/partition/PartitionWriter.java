package io.towline.controller.partition;

import static java.util.Objects.requireNonNull;

import io.towline.controller.election.LeaderRelease;
import io.towline.controller.election.PartitionEvent;
import io.towline.controller.election.PartitionTransition;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.PartitionKey;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends the result of a {@link PartitionTransition}, and updates the state outside the log. */
public final class PartitionWriter {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionWriter.class);

  /** A partition's next state, and {@link PartitionTransition.Result#release}. */
  public record Outcome(Partition partition, LeaderRelease release) {
    public boolean awaitsHandover() {
      return release == LeaderRelease.AWAITS_HANDOVER;
    }
  }

  private PartitionWriter() {}

  /** Applies {@code event} to {@code entry}, which is current, and returns the next state. */
  public static Partition applyEvent(
      ElectionRules rules, ChangeSet changes, PartitionEntry entry, PartitionEvent event) {
    return applyElection(rules, changes, entry, event).partition();
  }

  /**
   * Like {@link #applyEvent}, for an event that names a leader. If the current one must first hand
   * over, this asks it to, and the caller repeats the event later.
   */
  static Outcome applyElection(
      ElectionRules rules, ChangeSet changes, PartitionEntry entry, PartitionEvent event) {
    PartitionTransition.Result result =
        PartitionTransition.computeNext(rules, changes.getImage(), entry, event);
    var key = PartitionKey.of(entry);
    Partition previous = entry.partition();
    Partition next = previous;
    if (result.record() != null) {
      changes.append(result.record());
      next = requireNonNull(changes.getImage().getPartition(key.topicId(), key.index()));
      rules.getDepartures().recordChange(key, previous, next.replicas(), next.isr());
    }
    var outcome = new Outcome(next, result.release());
    if (outcome.awaitsHandover()) {
      rules.getHandovers().requestHandover(changes, previous.leader());
    } else if (next.leader() != previous.leader()) {
      rules.getHandovers().recordElection(previous.leader(), changes.getMonotonicMs());
    }
    rules.getUnverifiedReplicas().setReplicas(key, next, result.unlistedReplicas());
    for (int brokerId : result.deferredIds()) {
      rules.getDeferredLeaderIds().add(brokerId);
    }
    switch (result.leaderSource()) {
      case ISR -> {}
      case ELR -> rules.countElrElection();
      case UNCLEAN -> {
        rules.countUncleanElection();
        LOG.warn(
            "Unclean election of broker {} for {}-{}: no replica in ISR {} or ELR {} is available; acknowledged records may be lost",
            next.leader(),
            entry.topic().name(),
            entry.index(),
            Arrays.toString(previous.isr()),
            Arrays.toString(previous.elr()));
      }
    }
    return outcome;
  }
}
