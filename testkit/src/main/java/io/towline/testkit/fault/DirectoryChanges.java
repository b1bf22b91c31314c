package io.towline.testkit.fault;

import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.common.TopicPartitionReplica;

/**
 * The faults that give a broker a second log directory, move its replicas there, and take that
 * directory away again.
 */
final class DirectoryChanges {
  private static final String SECOND_DIRECTORY = "second-data";
  private static final int KILL_COUNT = 2;
  private static final int MAX_KILL_DELAY_MS = 1500;

  private final NodeControl control;
  private final Random random;

  DirectoryChanges(NodeControl control, Random random) {
    this.control = control;
    this.random = random;
  }

  /** Kills {@code broker} while its replicas move, and again around its next start. */
  void moveReplicas(Node broker) throws IOException {
    addDirectory(broker);
    for (Path target : List.of(getSecondDirectory(broker), broker.getDataDirectory())) {
      Waits.retryUntilSuccess("the start of the moves", () -> requestMoves(broker, target));
      for (int index = 0; index < KILL_COUNT; index++) {
        Waits.sleep(Duration.ofMillis(random.nextInt(MAX_KILL_DELAY_MS)));
        control.stopNodes(List.of(broker), Node::kill);
        control.startNodes(List.of(broker));
      }
      control.waitForRecovery(broker);
      completeMoves(broker, target);
    }
    control.stopNodes(List.of(broker), Node::terminate);
    dropDirectory(broker);
    control.startNodes(List.of(broker));
    control.waitForRecovery(broker);
  }

  /** Stops all brokers, {@code broker} last, which starts without the directory of its replicas. */
  void removeDirectory(Node broker) throws IOException {
    addDirectory(broker);
    completeMoves(broker, getSecondDirectory(broker));
    var brokers = new ArrayList<>(control.cluster().getBrokers());
    brokers.remove(broker);
    brokers.add(broker);
    control.stopNodes(brokers, Node::terminate);
    dropDirectory(broker);
    control.startNodes(brokers);
    brokers.forEach(control::waitForRecovery);
  }

  private void addDirectory(Node broker) throws IOException {
    control.stopNodes(List.of(broker), Node::terminate);
    broker.setProperty("log.dirs", broker.getDataDirectory() + "," + getSecondDirectory(broker));
    broker.formatStorage("--ignore-formatted");
    control.startNodes(List.of(broker));
    control.waitForRecovery(broker);
  }

  private static void dropDirectory(Node broker) throws IOException {
    broker.setProperty("log.dirs", broker.getDataDirectory().toString());
    DiskLosses.runShell(broker, "rm -r " + SECOND_DIRECTORY);
  }

  private void completeMoves(Node broker, Path target) {
    Waits.waitUntil("the moves to " + target, () -> requestMoves(broker, target) == 0);
  }

  /** Moves each replica of the load that is not in {@code target}, and returns their count. */
  private int requestMoves(Node broker, Path target)
      throws ExecutionException, InterruptedException {
    Admin admin = control.cluster().getAdmin();
    Map<String, LogDirDescription> directories =
        Objects.requireNonNull(
            admin
                .describeLogDirs(List.of(broker.getId()))
                .allDescriptions()
                .get()
                .get(broker.getId()));
    Map<TopicPartitionReplica, String> moves =
        directories.entrySet().stream()
            .filter(directory -> !directory.getKey().equals(target.toString()))
            .flatMap(directory -> directory.getValue().replicaInfos().keySet().stream())
            .filter(partition -> control.replicatedTopics().contains(partition.topic()))
            .collect(
                Collectors.toMap(
                    partition ->
                        new TopicPartitionReplica(
                            partition.topic(), partition.partition(), broker.getId()),
                    _ -> target.toString()));
    admin.alterReplicaLogDirs(moves).all().get();
    return moves.size();
  }

  private static Path getSecondDirectory(Node broker) {
    return broker.getDirectory().resolve(SECOND_DIRECTORY);
  }
}
