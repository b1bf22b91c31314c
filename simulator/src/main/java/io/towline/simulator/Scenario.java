package io.towline.simulator;

import io.towline.simulator.engine.Scheduler;

/** A randomized run that one seed determines completely. */
public interface Scenario {
  /** Runs on {@code scheduler}, and throws if a check fails. */
  void run(Scheduler scheduler, boolean isTracing);
}
