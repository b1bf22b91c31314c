package io.towline.server.demo;

import io.towline.protocol.Uuid;
import io.towline.server.client.BalanceClient;
import io.towline.server.client.BrokerClient;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.Retry;
import io.towline.server.client.ToolClient;
import io.towline.server.exit.CommandException;
import io.towline.server.exit.Failures;
import io.towline.server.local.ClusterLayout;
import io.towline.server.local.LocalCluster;
import io.towline.server.local.TemporaryLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** {@code towline demo}. */
@Command(
    name = "demo",
    description = {
      "Starts a temporary cluster, streams shipment events with acks=all, adds a broker, kills the leading controller and a broker, and reads everything back.",
      "Exits with 1 on any loss."
    },
    footer = {"", "Example:", "  towline demo"})
public final class DemoCommand implements Callable<Integer> {
  private static final int NODES_PER_ROLE = 3;
  private static final int PARTITION_COUNT = 6;
  private static final int PROGRESS_LINES_PER_PHASE = 4;
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(500);

  private final long startNanos = System.nanoTime();
  private volatile boolean keepsFiles;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var temporary =
        TemporaryLayout.create("towline-demo-", NODES_PER_ROLE, NODES_PER_ROLE + 1)) {
      return runDemo(temporary.getLayout());
    }
  }

  private int runDemo(ClusterLayout layout) throws IOException, InterruptedException {
    var cluster = new LocalCluster(layout);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster, layout)));
    boolean isSuccess = false;
    try {
      printLine(
          "Starting %d controllers and %d brokers in %s"
              .formatted(NODES_PER_ROLE, NODES_PER_ROLE, layout.directory()));
      cluster.start(
          Uuid.generate(new SecureRandom()),
          Map.of(),
          layout.getBrokerIds().subList(0, NODES_PER_ROLE));
      EventTally tally = streamThroughFailures(layout, cluster);
      System.out.printf(
          "%nacknowledged %,d%nfound        %,d%nlost         %,d%nduplicated or out of order %,d%n",
          tally.acknowledgedCount(),
          tally.foundCount(),
          tally.lostCount(),
          tally.unexpectedCount());
      isSuccess = tally.isSuccess();
    } finally {
      keepsFiles = !isSuccess && !cluster.isClosed();
    }
    return isSuccess ? 0 : Failures.EXIT_FAILURE;
  }

  private EventTally streamThroughFailures(ClusterLayout layout, LocalCluster cluster)
      throws IOException, InterruptedException {
    List<InetSocketAddress> brokers = layout.getAddresses(layout.getBrokerIds());
    List<ShipmentStream> streams =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new ShipmentStream(index, brokers))
            .toList();
    try (var admin = new BrokerClient(brokers);
        var quorum =
            new QuorumClient(
                ToolClient.openPlaintext(), layout.getAddresses(layout.getControllerIds()));
        var executor = Executors.newCachedThreadPool()) {
      Retry.runUntilSuccess(
          ShipmentStream.TIMEOUT, () -> admin.createTopic(ShipmentStream.TOPIC, PARTITION_COUNT));
      printLine(
          "Streaming to topic %s: %d partitions, %d replicas, acks=all"
              .formatted(ShipmentStream.TOPIC, PARTITION_COUNT, NODES_PER_ROLE));
      List<Future<EventTally>> tallies =
          streams.stream().map(stream -> executor.submit(stream::produceAndVerify)).toList();
      try {
        printProgress(streams);
        new BrokerJoin(cluster, new BalanceClient(quorum, ShipmentStream.TIMEOUT), this::printLine)
            .addBroker(layout.getBrokerIds().getLast());
        killLeadingController(cluster, quorum, admin);
        printProgress(streams);
        int brokerId =
            Retry.runUntilSuccess(
                    ShipmentStream.TIMEOUT, () -> admin.findLeader(ShipmentStream.TOPIC, 0))
                .leaderId();
        printLine("kill -9 broker %d, which leads partition 0".formatted(brokerId));
        cluster.killNode(brokerId);
        printProgress(streams);
      } finally {
        streams.forEach(ShipmentStream::stop);
      }
      printLine("Reading every partition back");
      EventTally total = EventTally.EMPTY;
      for (Future<EventTally> tally : tallies) {
        total = total.add(tally.get());
      }
      return total;
    } catch (ExecutionException e) {
      throw new CommandException("A producer failed: " + e.getCause());
    }
  }

  private void killLeadingController(LocalCluster cluster, QuorumClient quorum, BrokerClient admin)
      throws IOException {
    int leaderId = quorum.describeQuorum().leader().id();
    printLine("kill -9 controller %d, the quorum's leader".formatted(leaderId));
    long killNanos = System.nanoTime();
    cluster.killNode(leaderId);
    Retry.runUntilSuccess(ShipmentStream.TIMEOUT, () -> admin.createTopic("invoices", 1));
    long elapsedMs = Duration.ofNanos(System.nanoTime() - killNanos).toMillis();
    printLine(
        "Controller %d leads; a new topic was committed %d ms after the kill"
            .formatted(quorum.describeQuorum().leader().id(), elapsedMs));
  }

  private void printProgress(List<ShipmentStream> streams) throws IOException {
    for (int index = 0; index < PROGRESS_LINES_PER_PHASE; index++) {
      Retry.sleep(PROGRESS_INTERVAL);
      printLine(
          "  %,9d events acknowledged, slowest %d ms"
              .formatted(
                  streams.stream().mapToInt(ShipmentStream::getAcknowledgedCount).sum(),
                  streams.stream()
                      .mapToLong(stream -> stream.takeLongestLatency().toMillis())
                      .max()
                      .orElseThrow()));
    }
  }

  private void printLine(String text) {
    System.out.printf("%5.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, text);
  }

  private void cleanUp(LocalCluster cluster, ClusterLayout layout) {
    cluster.close();
    if (keepsFiles) {
      System.err.println("The nodes' logs and data are in " + layout.directory());
      return;
    }
    try {
      layout.deleteDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
