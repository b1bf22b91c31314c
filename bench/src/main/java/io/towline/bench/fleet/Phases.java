package io.towline.bench.fleet;

import io.towline.bench.harness.LocalNodes;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.testkit.Waits;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** The operations that are timed. Each prepares its input before its window starts. */
record Phases(Target target, LoadTopics topics, @Nullable LocalNodes nodes, Samples moveRequests) {
  Window runPhase(String name) throws Exception {
    return switch (name) {
      case "steady" ->
          Window.timeAction(
              name, () -> Thread.sleep(1000L * target.workload.getInt("steady.seconds")));
      case "rebalance" -> runRebalance(name);
      case "concurrent_rebalance" -> runConcurrentRebalance(name);
      case "throttled_rebalance" -> runThrottledRebalance(name);
      case "election" -> runElection(name);
      case "refresh" -> runRefresh(name);
      case "deletion" -> runDeletion(name);
      case "rolling_restart" -> Window.timeAction(name, this::restartBrokers);
      default -> throw new IllegalArgumentException("phases has the unknown phase " + name);
    };
  }

  private Window runRebalance(String name) throws Exception {
    var reassignments = new Reassignments(target, topics, moveRequests);
    var moves = reassignments.planMoves(target.workload.getInt("move.count"));
    return Window.timeAction(name, () -> reassignments.executeMoves(moves));
  }

  private Window runConcurrentRebalance(String name) throws Exception {
    List<Admin> admins =
        Stream.generate(target::createAdmin)
            .limit(target.workload.getInt("move.concurrency"))
            .toList();
    try {
      var reassignments = new Reassignments(target, topics, moveRequests);
      var moves = reassignments.planMoves(target.workload.getInt("move.count"));
      return Window.timeAction(name, () -> reassignments.executeMoves(moves, admins));
    } finally {
      admins.forEach(Admin::close);
    }
  }

  private Window runThrottledRebalance(String name) throws Exception {
    alterThrottles(AlterConfigOp.OpType.SET);
    Window window = runRebalance(name);
    alterThrottles(AlterConfigOp.OpType.DELETE);
    return window;
  }

  private void alterThrottles(AlterConfigOp.OpType type) throws Exception {
    var changes = new HashMap<ConfigResource, Collection<AlterConfigOp>>();
    for (Node broker : target.listBrokers()) {
      changes.put(
          new ConfigResource(ConfigResource.Type.BROKER, broker.idString()),
          createThrottles("rate", target.workload.getString("throttle.bytes.per.second"), type));
    }
    for (String topic : topics.getNames()) {
      changes.put(
          new ConfigResource(ConfigResource.Type.TOPIC, topic),
          createThrottles("replicas", "*", type));
    }
    target.admin.incrementalAlterConfigs(changes).all().get();
  }

  private static List<AlterConfigOp> createThrottles(
      String suffix, String value, AlterConfigOp.OpType type) {
    return Stream.of("leader", "follower")
        .map(side -> new ConfigEntry(side + ".replication.throttled." + suffix, value))
        .map(entry -> new AlterConfigOp(entry, type))
        .toList();
  }

  private Window runElection(String name) throws Exception {
    var reassignments = new Reassignments(target, topics, moveRequests);
    var rotations = reassignments.planRotations();
    reassignments.executeMoves(rotations);
    pauseBetweenPhases();
    return Window.timeAction(name, () -> reassignments.electLeaders(rotations));
  }

  /** Each client asks its broker for the metadata of all topics. */
  private Window runRefresh(String name) throws Exception {
    List<Node> brokers = target.listProbedBrokers();
    var request = new MetadataRequest(null, false, false, false);
    return Window.timeAction(
        name,
        () ->
            Threads.runInParallel(
                target.workload.getInt("refresh.client.count"),
                index -> {
                  try (var connection =
                      target.openConnection(brokers.get(index % brokers.size()))) {
                    int topicCount = connection.send(request, 12).topics().size();
                    if (topicCount < topics.topicCount()) {
                      throw new IllegalStateException(
                          "Metadata lists only %d topics".formatted(topicCount));
                    }
                  }
                }));
  }

  /** Adds as many topics as the producers use, and deletes that half of the cluster. */
  private Window runDeletion(String name) throws Exception {
    var deleted = new LoadTopics(target, "deleted-", topics.topicCount());
    deleted.createTopics();
    deleted.writeInitialRecords();
    pauseBetweenPhases();
    // Brokers delete the files after the response, so the window includes a pause.
    return Window.timeAction(
        name,
        () -> {
          target.admin.deleteTopics(deleted.getNames()).all().get();
          pauseBetweenPhases();
        });
  }

  private void restartBrokers() {
    if (nodes == null) {
      throw new IllegalArgumentException("rolling_restart needs an empty bootstrap.servers");
    }
    for (String brokerId : target.workload.getList("excluded.broker.ids")) {
      nodes.restartNode(Integer.parseInt(brokerId));
      Waits.waitUntil(
          "broker " + brokerId + " in every ISR",
          () ->
              topics.describePartitions().values().stream()
                  .allMatch(partition -> partition.isr().size() == partition.replicas().size()));
    }
  }

  void pauseBetweenPhases() throws InterruptedException {
    Thread.sleep(1000L * target.workload.getInt("pause.seconds"));
  }
}
