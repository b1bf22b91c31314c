package io.towline.systemtests.fault;

import io.towline.testkit.fault.FaultShim;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.condition.EnabledIf;

/** Marks a test that compiles {@link FaultShim}. Outside CI it is skipped without {@code cc}. */
@Retention(RetentionPolicy.RUNTIME)
@EnabledIf(
    value = "io.towline.systemtests.fault.NeedsCompiler$Condition#isEnabled",
    disabledReason = "cc is not installed")
public @interface NeedsCompiler {
  /** The condition that JUnit evaluates. */
  final class Condition {
    private Condition() {}

    public static boolean isEnabled() {
      return "true".equals(System.getenv("CI")) || FaultShim.isCompilerInstalled();
    }
  }
}
