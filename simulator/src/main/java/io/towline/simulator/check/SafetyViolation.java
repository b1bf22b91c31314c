package io.towline.simulator.check;

/** A promise of the system that a simulation has seen broken. */
public final class SafetyViolation extends IllegalStateException {
  public SafetyViolation(String message) {
    super(message);
  }
}
