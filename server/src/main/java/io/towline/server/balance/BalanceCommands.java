package io.towline.server.balance;

import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.server.balance.ChangeOptions.Outcome;
import io.towline.server.text.BalanceText;
import io.towline.server.text.Units;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code towline balance}. */
@Command(
    name = "balance",
    description = "Evens out the brokers' data and traffic, and repairs rack violations.",
    scope = ScopeType.INHERIT,
    footer = {
      "",
      "Examples:",
      "  towline balance plan --config FILE",
      "  towline balance start --config FILE"
    })
public final class BalanceCommands {
  private static final String ADOPTION =
      "Also move the partitions that were assigned by hand, from now on.";

  @Command(name = "plan", description = "Prints what start would move, and changes nothing.")
  void printPlan(
      @Mixin SessionOptions options,
      @Option(names = "--include-manual", description = ADOPTION) boolean adoptsManual)
      throws IOException {
    try (BalanceSession session = options.openSession()) {
      session.printPlan(new BalanceCommand.Start(adoptsManual), List.of());
    }
  }

  @Command(name = "start", description = "Repairs and rebalances once, and waits for the moves.")
  void startRebalance(
      @Mixin MoveOptions options,
      @Option(names = "--include-manual", description = ADOPTION) boolean adoptsManual)
      throws IOException {
    options.runCommand(
        new BalanceCommand.Start(adoptsManual),
        session -> {
          long startNanos = System.nanoTime();
          BalanceStatus status = session.waitForMoves(_ -> false);
          return new Outcome(
              "The rebalance has ended after %s."
                  .formatted(Units.formatDuration((System.nanoTime() - startNanos) / 1_000_000)),
              status);
        });
  }

  @Command(name = "status", description = "Shows each broker's load, and the moves in progress.")
  void printStatus(
      @Mixin SessionOptions options,
      @Option(
              names = "--watch",
              description = "First show a progress bar until the balancer is idle.")
          boolean watches)
      throws IOException {
    try (BalanceSession session = options.openSession()) {
      if (watches) {
        session.waitForMoves(_ -> false);
      }
      BalanceStatus status = session.readMeasuredStatus();
      session.printResult(status, BalanceText.formatStatus(status));
    }
  }

  @Command(
      name = "cancel",
      description =
          "Ends the rebalance, all drains and all replication factor changes, and reverts the moves in progress.")
  void cancelMoves(@Mixin ChangeOptions options) throws IOException {
    options.runCommand(
        new BalanceCommand.Cancel(),
        session -> {
          BalanceStatus status = session.getClient().getStatus();
          return new Outcome(
              "Cancelled. Completed moves stay."
                  + (status.isEnabled()
                      ? " Automatic operation is on, so it may move partitions again; see towline balance disable."
                      : ""),
              status);
        });
  }

  @Command(name = "enable", description = "Lets the cluster balance, drain and repair itself.")
  void enableBalancer(@Mixin ChangeOptions options) throws IOException {
    options.runCommand(new BalanceCommand.SetEnabled(true), "Automatic operation is on.");
  }

  @Command(name = "disable", description = "Lets only commands move partitions.")
  void disableBalancer(@Mixin ChangeOptions options) throws IOException {
    options.runCommand(
        new BalanceCommand.SetEnabled(false),
        "Automatic operation is off. Moves in progress still complete.");
  }
}
