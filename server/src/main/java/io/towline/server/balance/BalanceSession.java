package io.towline.server.balance;

import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalancePlan;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.BalanceStatus.Activity;
import io.towline.server.client.BalanceClient;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.exit.CommandException;
import io.towline.server.status.Json;
import io.towline.server.text.BalanceText;
import io.towline.server.text.ProgressLine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine;

/**
 * One command's conversation with the balancer. Results go to standard output, and progress to
 * standard error.
 */
final class BalanceSession implements AutoCloseable {
  static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration MIN_MEASUREMENT_TIMEOUT = Duration.ofMinutes(2);

  /** The controller measures the brokers in turn. One of release 0.4.0 needs 0.35 s for each. */
  private static final Duration MEASUREMENT_TIMEOUT_PER_BROKER = Duration.ofMillis(500);

  /** A restart of a broker blocks its partitions for less than this. */
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(15);

  private final QuorumClient quorum;
  private final BalanceClient client;
  private final boolean printsJson;

  /** Takes ownership of {@code quorum}. */
  BalanceSession(QuorumClient quorum, boolean printsJson) {
    this.quorum = quorum;
    this.printsJson = printsJson;
    client = new BalanceClient(quorum, ELECTION_TIMEOUT);
  }

  BalanceClient getClient() {
    return client;
  }

  /** Prints what {@code command} would do, followed by {@code notes}. */
  void printPlan(BalanceCommand command, List<String> notes) throws IOException {
    // The first plan reports an invalid command at once. Unlike a status, it is costly to repeat.
    BalancePlan plan = client.computePlan(command);
    long startNanos = System.nanoTime();
    while (!plan.isLoadComplete()) {
      Retry.sleep(POLL_INTERVAL);
      waitForMeasurement(startNanos);
      plan = client.computePlan(command);
    }
    printResult(plan, BalanceText.formatPlan(plan));
    if (!printsJson) {
      notes.forEach(System.out::println);
    }
  }

  BalanceStatus readMeasuredStatus() throws IOException {
    return waitForMeasurement(System.nanoTime());
  }

  void printResult(Record report, List<String> lines) {
    System.out.println(printsJson ? Json.format(report) : String.join("\n", lines));
  }

  /**
   * Shows the progress until {@code isDone} holds or the balancer is idle, and throws if it stays
   * blocked.
   */
  BalanceStatus waitForMoves(Predicate<BalanceStatus> isDone) throws IOException {
    try (ProgressLine line = createProgressLine()) {
      long unblockedNanos = System.nanoTime();
      while (true) {
        BalanceStatus status = readProgress();
        if (status.activity() == Activity.IDLE || isDone.test(status)) {
          return status;
        }
        if (status.activity() == Activity.MOVING || status.blockedCounts().isEmpty()) {
          unblockedNanos = System.nanoTime();
        } else if (status.activity() == Activity.BLOCKED
            && System.nanoTime() - unblockedNanos > BLOCKED_TIMEOUT.toNanos()) {
          throw new CommandException(
              String.join("\n", BalanceText.formatBlocked(status.blockedCounts()))
                  + "\nThe balancer goes on once that is resolved. To give up, run towline balance cancel.");
        }
        line.showText(formatActivity(status));
        Retry.sleep(POLL_INTERVAL);
      }
    }
  }

  @Override
  public void close() {
    quorum.close();
  }

  private BalanceStatus readProgress() throws IOException {
    try {
      return client.getStatus();
    } catch (RequestException e) {
      throw new CommandException(
          "%s. Stored commands go on once the quorum has a leader. Follow them with towline balance status --watch."
              .formatted(e.getMessage()));
    }
  }

  private BalanceStatus waitForMeasurement(long startNanos) throws IOException {
    try (ProgressLine line = createProgressLine()) {
      while (true) {
        BalanceStatus status = client.getStatus();
        if (status.isLoadComplete()) {
          return status;
        }
        Duration timeout =
            MIN_MEASUREMENT_TIMEOUT.plus(
                MEASUREMENT_TIMEOUT_PER_BROKER.multipliedBy(status.brokers().size()));
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new CommandException(
              "The active controller has not measured every broker within %d s. See its log."
                  .formatted(timeout.toSeconds()));
        }
        line.showText("Measuring the brokers' load");
        Retry.sleep(POLL_INTERVAL);
      }
    }
  }

  private static String formatActivity(BalanceStatus status) {
    if (status.activity() == Activity.MOVING) {
      return (BalanceText.formatProgress(status.progress()) + "  " + status.detail()).strip();
    } else if (!status.detail().isEmpty()) {
      return status.detail();
    }
    return status.activity() == Activity.BLOCKED ? "Waiting for blocked partitions" : "Planning";
  }

  private static ProgressLine createProgressLine() {
    return new ProgressLine(System.err, CommandLine.Help.Ansi.AUTO.enabled());
  }
}
