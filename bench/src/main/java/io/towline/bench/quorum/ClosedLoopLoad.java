package io.towline.bench.quorum;

import java.util.ArrayList;
import java.util.List;

/** Keeps a fixed number of changes of {@code saturation.mix} in flight. */
final class ClosedLoopLoad {
  /** Confined to the control loop until cancel() returns. */
  final List<Change> changes = new ArrayList<>();

  private final EventLoop controlLoop;
  private final ChangeSource source;
  private boolean isCancelled;

  ClosedLoopLoad(Simulation simulation, int concurrency) {
    controlLoop = simulation.controlLoop;
    source = new ChangeSource(simulation, "saturation.mix");
    for (int index = 0; index < concurrency; index++) {
      controlLoop.execute(this::submitNextChange);
    }
  }

  /** Submits no further change. Those in flight still complete. */
  void cancel() {
    controlLoop.run(() -> isCancelled = true);
  }

  private void submitNextChange() {
    if (!isCancelled) {
      Change change = source.submitChange(System.nanoTime());
      change.responseListener = _ -> controlLoop.execute(this::submitNextChange);
      changes.add(change);
    }
  }
}
