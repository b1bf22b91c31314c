package io.towline.raft.driver;

import static io.towline.raft.TestBatches.buildBatch;
import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.network.Listeners;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.raft.MonotonicClock;
import io.towline.raft.disk.DirectoryConfig;
import io.towline.raft.disk.ForcedRecovery;
import io.towline.raft.disk.MetadataPaths;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Nodes on loopback ports. Ids 1 to 3 are controllers, and higher ids are brokers. */
final class TestQuorum implements AutoCloseable {
  static final String CLUSTER_ID = "test-cluster";
  static final int CONTROLLER_COUNT = 3;
  private static final long WAIT_TIMEOUT_MS = 30_000;

  final Map<String, String> overrides = new HashMap<>();
  final Map<Integer, TestNode> nodes = new TreeMap<>();
  final List<String> committedValues = new ArrayList<>();
  private final Path root;
  private final Map<Integer, Integer> ports = new TreeMap<>();

  /** Bound without listening, so that no other socket gets a port while its node is stopped. */
  private final List<Socket> reservations = new ArrayList<>();

  TestQuorum(Path root) throws IOException {
    this.root = root;
    while (ports.size() < CONTROLLER_COUNT) {
      var reservation = new Socket();
      reservations.add(reservation);
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      ports.put(ports.size() + 1, reservation.getLocalPort());
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineMs = MonotonicClock.getMs() + WAIT_TIMEOUT_MS;
    while (!condition.getAsBoolean()) {
      if (MonotonicClock.getMs() > deadlineMs) {
        throw new AssertionError("Timed out waiting until " + description);
      }
      LockSupport.parkNanos(1_000_000);
    }
  }

  static Uuid getDirectoryId(int id) {
    return new Uuid(1, id);
  }

  int getPort(int id) {
    return requireNonNull(ports.get(id));
  }

  Path getDirectory(int id) {
    return root.resolve("node-" + id);
  }

  void startControllers() throws IOException {
    for (int id : ports.keySet()) {
      start(id);
    }
  }

  TestNode start(int id) throws IOException {
    return start(id, LocalDisk.INSTANCE);
  }

  TestNode start(int id, Disk disk) throws IOException {
    var node = new TestNode(createConfig(id), createIdentity(id), disk);
    nodes.put(id, node);
    return node;
  }

  /** Empties the logs of the stopped controllers, and forces the recovery of the first. */
  void replaceHistory() throws IOException {
    for (int id : ports.keySet()) {
      LocalDisk.INSTANCE.deleteDirectory(MetadataPaths.getPartitionDirectory(getDirectory(id)));
    }
    Config config = createConfig(1);
    ForcedRecovery.apply(
        LocalDisk.INSTANCE,
        DirectoryConfig.create(config),
        RaftConfigs.create(config, createIdentity(1), new Listeners(config)),
        2001,
        null,
        List.of(),
        0);
  }

  private static MetaProperties createIdentity(int id) {
    return new MetaProperties(CLUSTER_ID, id, getDirectoryId(id));
  }

  private Config createConfig(int id) {
    boolean isController = ports.containsKey(id);
    var values = new HashMap<String, String>();
    values.put("process.roles", isController ? "controller" : "broker");
    values.put("node.id", Integer.toString(id));
    values.put(
        "listeners",
        isController ? "CONTROLLER://127.0.0.1:" + getPort(id) : "PLAINTEXT://127.0.0.1:0");
    values.put("controller.listener.names", "CONTROLLER");
    values.put(
        "controller.quorum.voters",
        ports.keySet().stream()
            .map(voterId -> voterId + "@127.0.0.1:" + getPort(voterId))
            .collect(Collectors.joining(",")));
    values.put("log.dirs", getDirectory(id).toString());
    values.put("towline.witness.dir", root.resolve("witness").toString());
    values.put("towline.network.threads", "1");
    values.put("towline.quorum.fan.out.threads", "2");
    values.putAll(overrides);
    return new Config("test", values);
  }

  void stop(int id) {
    requireNonNull(nodes.remove(id)).close();
  }

  TestNode waitForLeader() {
    waitUntil("a node leads", () -> nodes.values().stream().anyMatch(node -> node.ledEpoch >= 0));
    return Collections.max(nodes.values(), Comparator.comparingInt(node -> node.ledEpoch));
  }

  /** Appends one batch for each value and waits until the leader has committed them all. */
  void commitValues(String... values) {
    TestNode leader = waitForLeader();
    for (String value : values) {
      leader.driver.append(leader.ledEpoch, buildBatch(0, 0, value));
      committedValues.add(value);
    }
    waitUntil("the leader commits", () -> leader.getValues().contains(values[values.length - 1]));
  }

  void waitUntilAllHaveCommittedValues() {
    for (TestNode node : nodes.values()) {
      waitUntil(
          "node %d has every value".formatted(node.id),
          () -> node.getValues().equals(committedValues));
      waitUntil(
          "node %d has recovered".formatted(node.id),
          () -> node.driver.getStatus().recoveryReason() == null);
    }
  }

  /** Sends {@code request} to a controller on a new connection. */
  <R extends Response> CompletableFuture<R> send(int id, Request<R> request) {
    return requireNonNull(nodes.get(id))
        .network
        .createClient(NodeSettings.Role.CONTROLLER, "test")
        .createSender("127.0.0.1", getPort(id))
        .send(request, (int) WAIT_TIMEOUT_MS);
  }

  @Override
  public void close() {
    // Brokers first, then followers: a leader without peers would wait for a successor.
    List.copyOf(nodes.values()).reversed().stream()
        .sorted(Comparator.comparing(node -> node.ledEpoch < 0))
        .forEach(TestNode::close);
    for (Socket reservation : reservations) {
      try {
        reservation.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
