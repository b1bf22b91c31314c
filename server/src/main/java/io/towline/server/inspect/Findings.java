package io.towline.server.inspect;

import io.towline.config.ConfigException;
import io.towline.metadata.ReplayException;
import io.towline.protocol.MalformedInputException;
import io.towline.server.exit.CommandException;
import io.towline.server.exit.Failures;
import java.io.IOException;

/** Prints the results of {@code towline preflight} as they arrive, and counts the failures. */
final class Findings {
  /** A check, which fails by throwing. */
  interface Check {
    void run() throws IOException;
  }

  private String checkName = "";
  private int failureCount;
  private int warningCount;

  /** Runs {@code check}, and returns whether it found no failure. */
  boolean runCheck(String name, Check check) {
    checkName = name;
    int previousCount = failureCount;
    try {
      check.run();
    } catch (ConfigException | CommandException | ReplayException | MalformedInputException e) {
      reportFailure(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      reportFailure(Failures.describeFailure(e));
    }
    return failureCount == previousCount;
  }

  void reportSuccess(String text) {
    printLine("ok", text);
  }

  void reportWarning(String text) {
    warningCount++;
    printLine("WARN", text);
  }

  void reportFailure(String text) {
    failureCount++;
    printLine("FAIL", text);
  }

  /** Prints the totals and returns the exit status. */
  int printSummary() {
    System.out.printf("%n%d failures, %d warnings%n", failureCount, warningCount);
    return failureCount == 0 ? 0 : Failures.EXIT_FAILURE;
  }

  private void printLine(String level, String text) {
    System.out.printf("%-4s  %-12s  %s%n", level, checkName, text);
  }
}
