package io.towline.testkit.fault;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.Fault;
import io.towline.testkit.history.Event.Upgrade;
import io.towline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Restarts each Towline node in turn on this checkout's build, as docs/operations/deployment.md
 * describes.
 */
record RollingUpgrade(boolean startsWithBrokers) implements Schedule {
  /** How long each mix of versions serves the load. */
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(5);

  /** {@code safe-to-stop} exits with 4 if only the load's unreplicated topics need the node. */
  private static final List<Integer> FINAL_EXIT_STATUSES = List.of(0, 4);

  @Override
  public List<Task> createTasks(NodeControl control, HistoryWriter history) {
    List<List<Node>> roles =
        List.of(control.cluster().getControllers(), control.cluster().getBrokers());
    return List.of(() -> {
      for (List<Node> nodes : startsWithBrokers ? roles.reversed() : roles) {
        for (Node node : nodes) {
          if (!node.getDistribution().isStock()) {
            Waits.sleep(STEP_INTERVAL);
            upgradeNode(node, control, history);
          }
        }
      }
      Waits.sleep(STEP_INTERVAL);
    });
  }

  private static void upgradeNode(Node node, NodeControl control, HistoryWriter history)
      throws IOException {
    ProcessBuilder safeToStop =
        Distribution.TOWLINE.createCommand(
            "quorum",
            "safe-to-stop",
            Integer.toString(node.getId()),
            "--config",
            node.getConfigFile().toString());
    control
        .cluster()
        .waitUntil(
            node + " to be safe to stop",
            () ->
                FINAL_EXIT_STATUSES.contains(
                    ChildProcess.run(safeToStop, node.getDirectory()).exitStatus()));
    long startMicros = history.getTimeMicros();
    control.stopNodes(List.of(node), Node::terminate);
    history.append(new Upgrade(node.getId(), history.getTimeMicros()));
    node.setLauncher(Optional.empty());
    control.startNodes(List.of(node));
    control
        .cluster()
        .waitUntil(node + " to be ready", () -> node.fetchHttp("/ready").statusCode() == 200);
    history.append(
        new Fault("upgrade", List.of(node.getId()), startMicros, history.getTimeMicros()));
  }
}
