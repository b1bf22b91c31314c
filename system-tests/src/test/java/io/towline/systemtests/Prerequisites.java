package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

/** Decides what a test does without a program that it needs. */
public final class Prerequisites {
  private Prerequisites() {}

  /** Unless {@code isInstalled}, fails the test with {@code CI=true}, and otherwise skips it. */
  public static void requireInstalled(boolean isInstalled, String message) {
    assumeTrue(isInstalled || "true".equals(System.getenv("CI")), message);
    assertThat(isInstalled).as(message).isTrue();
  }
}
