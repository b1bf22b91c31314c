package io.towline.server.balance;

import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceStatus;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that changes something, and the steps that all such commands share. */
final class ChangeOptions {
  /** Runs after a command is stored, and returns the result to print. */
  interface Continuation {
    Outcome run(BalanceSession session) throws IOException;
  }

  /** A sentence for the user, and the balancer's state after the command. */
  record Outcome(String message, BalanceStatus status) {}

  @Mixin private SessionOptions sessionOptions = new SessionOptions();

  @Option(
      names = "--dry-run",
      description = "Print the moves that would follow, and change nothing.")
  private boolean isDryRun;

  /** Sends {@code command}, and prints {@code message} without waiting for its moves. */
  void runCommand(BalanceCommand command, String message) throws IOException {
    runCommand(command, session -> new Outcome(message, session.getClient().getStatus()));
  }

  void runCommand(BalanceCommand command, Continuation continuation) throws IOException {
    try (BalanceSession session = sessionOptions.openSession()) {
      if (isDryRun) {
        session.printPlan(command, List.of("", "This was a dry run, which changed nothing."));
        return;
      }
      session.getClient().sendCommand(command);
      Outcome outcome = continuation.run(session);
      session.printResult(outcome, List.of(outcome.message()));
    }
  }
}
