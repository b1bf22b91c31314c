package io.towline.testkit.fault;

import io.towline.testkit.Cluster;
import io.towline.testkit.Waits;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ElectLeadersOptions;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;

/**
 * Requests the documented unclean election when a controller reports that either of two diverged
 * tails may be committed, if this cluster runs a replica of that partition on a stock broker, which
 * stores no matched epoch. Any other such report is a failure, and no check of the history is
 * relaxed. See journal/bugs/replication/R-008-diverged-tail-wins.md.
 */
public final class DivergenceOperator implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final int ELECTION_TIMEOUT_MS = 4000;
  private static final Pattern WARNING =
      Pattern.compile(
          "^.* (\\S+)-(\\d+) has no leader in epoch \\d+: its logs diverge at offset (\\d+),"
              + " and either tail may have been committed by epoch (\\d+)\\."
              + " The logs of brokers .* end at (.*), with high watermarks \\[(.*)]\\. Choose",
          Pattern.MULTILINE);
  private static final Pattern EPOCH = Pattern.compile("epoch=(-?\\d+)");
  private static final Pattern NUMBER = Pattern.compile("-?\\d+");

  /**
   * One warning of a controller.
   *
   * @param line starts with the time, so a repeated warning differs
   * @param isUndecidable false if the warning's own values show which tail is uncommitted
   */
  private record Warning(String line, TopicPartition partition, boolean isUndecidable) {}

  private final Cluster cluster;
  private final HistoryWriter history;
  private final Set<Warning> handledWarnings = new HashSet<>();
  private final CompletableFuture<Void> completion;
  private volatile boolean isClosed;

  public DivergenceOperator(Cluster cluster, HistoryWriter history) {
    this.cluster = cluster;
    this.history = history;
    completion = CompletableFuture.runAsync(this::pollLogs, Thread::startVirtualThread);
  }

  private static List<Warning> parseWarnings(String log) {
    return log.lines()
        .filter(line -> line.contains("its logs diverge"))
        .flatMap(line -> WARNING.matcher(line).results())
        .map(DivergenceOperator::parseWarning)
        .toList();
  }

  @Override
  public void close() {
    isClosed = true;
    completion.join();
  }

  private static Warning parseWarning(MatchResult match) {
    List<Long> epochs =
        EPOCH.matcher(match.group(5)).results().map(e -> Long.parseLong(e.group(1))).toList();
    List<Long> highWatermarks =
        NUMBER.matcher(match.group(6)).results().map(e -> Long.parseLong(e.group())).toList();
    return new Warning(
        match.group(),
        new TopicPartition(match.group(1), Integer.parseInt(match.group(2))),
        Collections.max(highWatermarks) <= Long.parseLong(match.group(3))
            && Collections.max(epochs) < Long.parseLong(match.group(4)));
  }

  private void pollLogs() {
    for (; !isClosed; Waits.sleep(INTERVAL)) {
      cluster.getControllers().stream()
          .flatMap(node -> node.findLog().stream())
          .flatMap(log -> parseWarnings(log).stream())
          .filter(handledWarnings::add)
          .forEach(this::handleWarning);
    }
  }

  private boolean hasStockReplica(TopicPartition partition)
      throws ExecutionException, InterruptedException {
    return cluster
        .getAdmin()
        .describeTopics(
            List.of(partition.topic()), new DescribeTopicsOptions().timeoutMs(ELECTION_TIMEOUT_MS))
        .allTopicNames()
        .get()
        .values()
        .stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(description -> description.partition() == partition.partition())
        .flatMap(description -> description.replicas().stream())
        .anyMatch(replica -> cluster.getNode(replica.id()).getDistribution().isStock());
  }

  private void handleWarning(Warning warning) {
    if (!warning.isUndecidable()) {
      history.appendFailure("log comparison", "Expected an election instead of " + warning.line());
      return;
    }
    try {
      if (!hasStockReplica(warning.partition())) {
        history.appendFailure(
            "log comparison",
            "Expected an election among Towline replicas instead of " + warning.line());
        return;
      }
      history.appendAction("unclean elections between diverged logs with a stock replica (R-8)");
      cluster
          .getAdmin()
          .electLeaders(
              ElectionType.UNCLEAN,
              Set.of(warning.partition()),
              new ElectLeadersOptions().timeoutMs(ELECTION_TIMEOUT_MS))
          .partitions()
          .get();
    } catch (ExecutionException _) {
      // The active controller repeats its warning while the partition has no leader.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
