package io.towline.bench.quorum;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Collects the violations that fail a run, and tracks the leader of each epoch. Thread-safe. */
final class Checks {
  record Leader(int id, int epoch) {}

  private static final int MAX_VIOLATION_COUNT = 50;

  @GuardedBy("this")
  private final List<String> violations = new ArrayList<>();

  private final ConcurrentHashMap<Integer, Integer> leaderIdByEpoch = new ConcurrentHashMap<>();
  private volatile Leader latestLeader = new Leader(-1, 0);

  private final ConcurrentHashMap<Long, String> batchesByBaseOffset = new ConcurrentHashMap<>();
  private final Consumer<String> violationListener;

  Checks() {
    this(_ -> {});
  }

  Checks(Consumer<String> violationListener) {
    this.violationListener = violationListener;
  }

  synchronized void reportViolation(String message) {
    if (violations.size() < MAX_VIOLATION_COUNT) {
      violations.add(message);
      violationListener.accept(message);
    }
  }

  /** Makes the failure of any thread of this process a violation. */
  void reportUncaughtFailures() {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      failure.printStackTrace(System.err);
      reportViolation("Generator thread %s failed: %s".formatted(thread.getName(), failure));
    });
  }

  /** Compares the committed batches of several processes. */
  void recordBatch(long baseOffset, String description) {
    String previous = batchesByBaseOffset.putIfAbsent(baseOffset, description);
    if (previous != null && !previous.equals(description)) {
      reportViolation("Two processes have committed %s and %s".formatted(previous, description));
    }
  }

  synchronized List<String> getViolations() {
    return List.copyOf(violations);
  }

  void recordLeader(int leaderId, int epoch) {
    Leader latest = latestLeader;
    if (latest.id() == leaderId && latest.epoch() == epoch) {
      return;
    }
    Integer previousId = leaderIdByEpoch.putIfAbsent(epoch, leaderId);
    if (previousId != null && previousId != leaderId) {
      reportViolation("Epoch %d has two leaders: %d and %d".formatted(epoch, previousId, leaderId));
    }
    synchronized (this) {
      if (epoch > latestLeader.epoch()) {
        latestLeader = new Leader(leaderId, epoch);
      }
    }
  }

  Leader getLatestLeader() {
    return latestLeader;
  }
}
