package io.towline.server.recover;

import io.towline.raft.LogPosition;
import io.towline.raft.disk.DirectorySummary;
import io.towline.raft.disk.ForcedRecovery;
import io.towline.storage.MetaProperties;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares copies of the metadata log, and says what keeping each of them would lose. */
final class RecoveryPlan {
  /** One node's metadata directory. */
  record Copy(Path directory, MetaProperties identity, DirectorySummary summary) {
    long getEndOffset() {
      return summary.log().endOffset();
    }
  }

  private final Copy local;
  private final int clockEpoch;
  private final List<Copy> copies;

  /** Takes the directory to recover, followed by those to compare it with. */
  RecoveryPlan(List<Copy> copies, Instant now) {
    clockEpoch = ClockEpochs.computeEpoch(now);
    this.copies = copies;
    local = copies.getFirst();
  }

  int chooseEpoch() {
    int highestEpoch =
        copies.stream().mapToInt(copy -> copy.summary.electionEpoch()).max().orElseThrow();
    return ForcedRecovery.chooseEpoch(highestEpoch, clockEpoch, local.identity.nodeId());
  }

  /** Returns a copy that would win an election against the local one, or null. */
  @Nullable Copy findBetterCopy() {
    Copy best = Collections.max(copies, Comparator.comparing(copy -> copy.summary.log().end()));
    return best.summary.log().end().compareTo(local.summary.log().end()) > 0 ? best : null;
  }

  void print(PrintStream out) {
    for (Copy copy : copies) {
      LogPosition end = copy.summary.log().end();
      out.printf(
          "Node %d in %s: the log ends at offset %d in epoch %d.%n",
          copy.identity.nodeId(), copy.directory, end.endOffset(), end.epoch());
      if (copy.summary.damage() != null) {
        out.printf("  Damaged: %s%n", copy.summary.damage());
      }
      if (copies.size() > 1) {
        printLosses(copy, out);
      }
    }
    out.println(
        "Records that only other nodes hold are lost. Add each surviving controller and broker with --compare.");
    out.println(
        "Stop a broker with SIGTERM before you compare it; a killed one lacks its newest records.");
  }

  private void printLosses(Copy kept, PrintStream out) {
    boolean hasLoss = false;
    for (Copy other : copies) {
      long fromOffset = kept.summary.findCommonEndOffset(other.summary);
      if (fromOffset < other.getEndOffset()) {
        hasLoss = true;
        out.printf(
            "  Keeping it loses %,d records of node %d: offsets %d to %d.%n",
            other.getEndOffset() - fromOffset,
            other.identity.nodeId(),
            fromOffset,
            other.getEndOffset() - 1);
      }
    }
    if (!hasLoss) {
      out.println("  Keeping it loses no record of the compared nodes.");
    }
  }
}
