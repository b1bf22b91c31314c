package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeQuorumResponseData;

/** Wires the threads and simulated brokers together, and gives the phases their blocking waits. */
final class Simulation {
  /** For the control, probe and decoder threads, and the JVM's own. */
  private static final int OTHER_PROCESSOR_COUNT = 4;

  static final int FIRST_BROKER_ID = 10_000;
  private static final int POLL_INTERVAL_MS = 5;

  final Workload workload;
  final Quorum quorum;
  final Checks checks = new Checks();
  final ChangeTracker tracker = new ChangeTracker(checks);
  final ClusterView view = new ClusterView(tracker);
  final EventLoop controlLoop = new EventLoop("control", checks);
  final EventLoop decoderLoop = new EventLoop("decoder", checks);
  final EventLoop replayLoop = new EventLoop("replay", checks);
  final List<EventLoop> observerLoops = new ArrayList<>();
  final List<EventLoop> requestLoops = new ArrayList<>();
  final List<Broker> brokers = new ArrayList<>();
  final SharedLog log;
  final AdminClient admin;

  /** The log and snapshot bytes that the simulated Towline brokers have received. */
  final LongAdder deliveredBytes = new LongAdder();

  /** For the threads that send and time probes, which must not wait for an observer thread. */
  final ThreadScheduling probeScheduling;

  /** The loaded topics and partitions, most popular first. */
  final List<String> topicNames = new ArrayList<>();

  final List<Partition> partitions = new ArrayList<>();

  private final Random seedSource;
  private final Random requestLoopSelector = new Random(0);

  Simulation(Workload workload, Quorum quorum) {
    this.workload = workload;
    this.quorum = quorum;
    seedSource = new Random(workload.getInt("seed"));
    view.recordsReplicaChanges = workload.getDouble("broker.apply.slowdown") > 0;
    var decoder = new LogDecoder(checks, controlLoop, view);
    boolean hasTowlineBrokers = workload.getStockBrokerPercent() < 100;
    int processBrokerCount = workload.getInt("process.broker.count");
    boolean hasProcesses =
        hasTowlineBrokers && workload.getInt("broker.count") > processBrokerCount;
    var localHost = new BrokerHost(checks, replayLoop, this::handleHostEvent);
    log =
        new SharedLog(
            checks,
            workload.getInt("observer.thread.count"),
            batch -> {
              if (hasTowlineBrokers) {
                localHost.addBatch(requireNonNull(batch.bytes));
              }
              if (hasProcesses) {
                checks.recordBatch(batch.baseOffset, batch.toString());
              }
              decoderLoop.execute(() -> decoder.decodeBatch(batch));
            });
    for (int index = 0; index < workload.getInt("request.thread.count"); index++) {
      requestLoops.add(new EventLoop("request-" + index, checks));
    }
    probeScheduling = ThreadScheduling.parse(workload.getString("generator.scheduling"));
    controlLoop.execute(probeScheduling::applyToCurrentThread);
    requestLoops.forEach(loop -> loop.execute(probeScheduling::applyToCurrentThread));
    admin = new AdminClient(this, () -> checks.getLatestLeader().id());
    for (int index = 0; index < workload.getInt("observer.thread.count"); index++) {
      observerLoops.add(new EventLoop("observer-" + index, checks));
    }
    view.isrRemovalListener = new IsrRecovery(this, List.of())::restoreLiveBroker;
    Consumer<HostCommand> host = localHost.connect(log);
    int hostedCount = 0;
    for (int index = 0; index < workload.getInt("broker.count"); index++) {
      int id = FIRST_BROKER_ID + index;
      if (workload.isStockBroker(id)) {
        brokers.add(new StockBroker(id, observerLoops.get(index % observerLoops.size()), this));
        continue;
      }
      if (hostedCount > 0 && hostedCount % processBrokerCount == 0) {
        host = HostProcess.startProcess(this::handleHostEvent);
      }
      hostedCount++;
      brokers.add(new TowlineBroker(id, this, host));
    }
  }

  private void handleHostEvent(HostEvent event) {
    switch (event) {
      case HostEvent.BrokerEvent brokerEvent ->
          ((TowlineBroker) getBroker(brokerEvent.brokerId())).handleEvent(brokerEvent);
      case HostEvent.LeaderSeen(int leaderId, int epoch) -> checks.recordLeader(leaderId, epoch);
      case HostEvent.Committed(long baseOffset, String description) ->
          checks.recordBatch(baseOffset, description);
      case HostEvent.Violation(String message) -> checks.reportViolation(message);
    }
  }

  /** Does nothing on few processors, because real-time threads do not preempt each other. */
  void setObserverScheduling(ThreadScheduling scheduling) {
    if (Runtime.getRuntime().availableProcessors()
        >= observerLoops.size() + requestLoops.size() + OTHER_PROCESSOR_COUNT) {
      observerLoops.forEach(loop -> loop.run(scheduling::applyToCurrentThread));
    }
  }

  static void sleepMillis(long durationMs) {
    sleepUntil(System.nanoTime() + durationMs * 1_000_000);
  }

  static void sleepUntil(long deadlineNanos) {
    for (long remaining; (remaining = deadlineNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(remaining);
    }
  }

  Random createRandom() {
    return new Random(seedSource.nextLong());
  }

  EventLoop selectRequestLoop() {
    return requestLoops.get(requestLoopSelector.nextInt(requestLoops.size()));
  }

  List<EventLoop> getLoops() {
    return Stream.of(List.of(controlLoop, decoderLoop, replayLoop), requestLoops, observerLoops)
        .flatMap(List::stream)
        .toList();
  }

  Broker getBroker(int brokerId) {
    return brokers.get(brokerId - FIRST_BROKER_ID);
  }

  /** Returns whether the broker may join an ISR or send AlterPartition. Control loop only. */
  boolean isBrokerActive(int brokerId) {
    return brokerId >= 0
        && getBroker(brokerId).state == Broker.State.RUNNING
        && view.unfencedBrokerIds.get(brokerId);
  }

  long getReceivedBytes() {
    return deliveredBytes.sum()
        + getLoops().stream().mapToLong(loop -> loop.receivedBytes.sum()).sum();
  }

  /** Returns the CPU time of each loop, starting with the control loop. */
  long[] getLoopCpuNanos() {
    return getLoops().stream().mapToLong(EventLoop::getCpuNanos).toArray();
  }

  /**
   * Returns the most CPU time that one loop has used since getLoopCpuNanos() returned the argument.
   */
  long getBusiestLoopCpuNanos(long[] startCpuNanos) {
    long[] cpuNanos = getLoopCpuNanos();
    return IntStream.range(0, cpuNanos.length)
        .mapToLong(index -> cpuNanos[index] - startCpuNanos[index])
        .max()
        .orElseThrow();
  }

  void startBrokers() {
    controlLoop.execute(() -> brokers.forEach(Broker::start));
    waitUntilBrokersActive();
  }

  void waitUntilBrokersActive() {
    waitUntil(
        "all brokers are unfenced",
        () -> brokers.stream().allMatch(broker -> isBrokerActive(broker.id)));
  }

  /**
   * Polls {@code condition} on the control loop. Throws on a violation, a voter's exit or a
   * timeout.
   */
  void waitUntil(String description, BooleanSupplier condition) {
    int timeoutSeconds = workload.getInt("wait.timeout.s");
    long deadlineNanos = System.nanoTime() + timeoutSeconds * 1_000_000_000L;
    while (!controlLoop.call(condition::getAsBoolean)) {
      quorum.requireNodesAlive();
      if (!checks.getViolations().isEmpty()) {
        throw new IllegalStateException("A check failed while waiting until " + description);
      }
      if (System.nanoTime() > deadlineNanos) {
        throw new IllegalStateException(
            "wait.timeout.s=%d expired while waiting until %s"
                .formatted(timeoutSeconds, description));
      }
      sleepMillis(POLL_INTERVAL_MS);
    }
  }

  <T> T waitForResult(String description, CompletableFuture<T> future) {
    waitUntil(description, future::isDone);
    return future.join();
  }

  DescribeQuorumResponseData.PartitionData describeQuorum() {
    return waitForResult(
        "the leader answers DescribeQuorum", controlLoop.call(admin::describeQuorum));
  }

  void waitUntilVisible(long offset) {
    waitUntil(
        "offset " + offset + " is visible on every broker",
        () ->
            view.appliedOffset >= offset
                && brokers.stream()
                    .allMatch(broker ->
                        !broker.getObserver().measured
                            || broker.getObserver().visibleOffset >= offset));
  }

  /** Returns the time at which {@code batch} became visible on the last broker. */
  long waitForVisibleNanos(Batch batch) {
    waitUntilVisible(batch.endOffset);
    return batch.getLastVisibleNanos();
  }

  /** Waits until each change is rejected, or acknowledged and visible on every broker. */
  void waitUntilComplete(List<Change> changes) {
    var answeredCount = new int[1];
    waitUntil(
        "all changes are answered",
        () -> {
          while (answeredCount[0] < changes.size() && changes.get(answeredCount[0]).isAnswered()) {
            answeredCount[0]++;
          }
          return answeredCount[0] == changes.size();
        });
    verifyLog();
  }

  /**
   * Compares the acknowledgements so far with the leader's committed log. A change that is
   * acknowledged during this call may lie above the high watermark that it reads, and is left to
   * the next call.
   */
  void verifyLog() {
    List<Change> unmatchedChanges = controlLoop.call(tracker::getUnmatchedChanges);
    long highWatermark = describeQuorum().highWatermark();
    waitUntilVisible(highWatermark);
    controlLoop.run(() -> {
      tracker.checkCommitted(unmatchedChanges, highWatermark);
      log.checkContiguous();
    });
    if (!checks.getViolations().isEmpty()) {
      throw new IllegalStateException("The committed log failed a check");
    }
  }
}
