package io.towline.bench.quorum;

import io.towline.bench.disk.DeduplicatingDisk;
import io.towline.bench.disk.PagePool;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The simulated Towline brokers of one process, which share one replay of the log. Thread-safe. */
final class BrokerHost {
  /** What a broker shares with the others of its process. */
  record Context(Checks checks, SharedLog log, SharedImages images, Consumer<HostEvent> events) {}

  private final Checks checks;
  private final Consumer<HostEvent> events;
  private final SharedImages images;
  private final PagePool pages = new PagePool();
  private final Map<Integer, HostedBroker> brokers = new ConcurrentHashMap<>();

  /** Any thread calls {@code events}. */
  BrokerHost(Checks checks, EventLoop replayLoop, Consumer<HostEvent> events) {
    this.checks = checks;
    this.events = events;
    images = new SharedImages(replayLoop::execute, this::findMinVisibleOffset);
  }

  /** Takes each committed batch once, in offset order. */
  void addBatch(byte[] bytes) {
    images.addBatch(bytes);
  }

  /** Returns the receiver of commands for brokers that compare their batches with {@code log}. */
  Consumer<HostCommand> connect(SharedLog log) {
    var context = new Context(checks, log, images, events);
    return command ->
        brokers
            .computeIfAbsent(
                command.brokerId(),
                id -> new HostedBroker(id, context, new DeduplicatingDisk(pages)))
            .executeCommand(command);
  }

  private long findMinVisibleOffset() {
    return brokers.values().stream()
        .filter(HostedBroker::isRunning)
        .mapToLong(HostedBroker::getVisibleOffset)
        .min()
        .orElse(0);
  }
}
