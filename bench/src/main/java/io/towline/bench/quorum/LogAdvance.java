package io.towline.bench.quorum;

/** Appends {@code catch_up.record.count} ISR changes as fast as the quorum takes them. */
final class LogAdvance {
  private static final int CHANGES_PER_TASK = 200;

  private final Simulation simulation;
  private final int concurrency;
  private int unsentCount;
  private int inFlightCount;
  private int partitionCursor;

  private LogAdvance(Simulation simulation) {
    this.simulation = simulation;
    concurrency = simulation.workload.getInt("catch_up.concurrency");
    unsentCount = simulation.workload.getInt("catch_up.record.count");
  }

  /** Returns the records a second, until the last is visible on every broker. */
  static double advanceLog(Simulation simulation) {
    var advance = new LogAdvance(simulation);
    long startOffset = simulation.log.getCommittedEndOffset();
    long startNanos = System.nanoTime();
    simulation.controlLoop.execute(advance::submitChanges);
    simulation.waitUntil(
        "the log has advanced", () -> advance.unsentCount == 0 && advance.inFlightCount == 0);
    long endOffset = simulation.describeQuorum().highWatermark();
    simulation.waitUntilVisible(endOffset);
    return (endOffset - startOffset) * 1e9 / (System.nanoTime() - startNanos);
  }

  private void submitChanges() {
    int submittedCount = 0;
    for (int index = 0;
        index < CHANGES_PER_TASK && unsentCount > 0 && inFlightCount < concurrency;
        index++) {
      partitionCursor = (partitionCursor + 1) % simulation.partitions.size();
      Change change =
          ChangeSource.toggleIsr(simulation, simulation.partitions.get(partitionCursor), 0);
      if (change != null) {
        submittedCount++;
        unsentCount--;
        inFlightCount++;
        change.responseListener = this::handleResponse;
      }
    }
    if (submittedCount > 0) {
      simulation.controlLoop.execute(this::submitChanges);
    } else if (unsentCount > 0 || inFlightCount > 0) {
      simulation.controlLoop.schedule(1, this::submitChanges);
    }
  }

  private void handleResponse(Change change) {
    inFlightCount--;
    if (change.rejected) {
      unsentCount++;
    }
  }
}
