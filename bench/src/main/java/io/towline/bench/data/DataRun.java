package io.towline.bench.data;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Runs the phases of a workload once against one cluster, and collects the figures. */
final class DataRun {
  static final double MEBIBYTE = 1 << 20;

  private final Workload workload;
  private final Load load;
  private final Meters meters;
  private final @Nullable BrokerProcesses brokers;
  private final PrintStream timeline;
  private final Map<String, Double> figures = new LinkedHashMap<>();

  /** One stretch of load. */
  private record Window(
      double seconds, Histogram produce, Histogram delivery, Histogram generatorDelay) {}

  DataRun(Load load, @Nullable BrokerProcesses brokers, PrintStream timeline) {
    this.load = load;
    this.brokers = brokers;
    this.timeline = timeline;
    workload = load.context.workload();
    meters = load.context.meters();
  }

  Map<String, Double> run() throws IOException, InterruptedException, ExecutionException {
    timeline.println(
        "epoch_ms,acknowledged,produce_p50_ms,produce_p99_ms,produce_max_ms,consumed,delivery_p99_ms,retries");
    if (brokers != null && workload.getInt("disk.test.mib") > 0) {
      Path file = brokers.getCluster().getDirectory().resolve("direct-write");
      reportFigure(
          "disk.direct.mib.per.second",
          DiskRates.measureDirectWrite(file, (long) workload.getInt("disk.test.mib") << 20)
              / MEBIBYTE);
    }
    load.createTopics();
    int consumerCount = workload.getInt("consumer.count");
    load.startConsumers(consumerCount);
    int firstProducerCount = workload.getSteps().getFirst();
    load.addProducers(firstProducerCount);
    Thread.sleep(
        Math.max(
            0, Long.parseLong(workload.getString("start.epoch.ms")) - System.currentTimeMillis()));
    load.activateProducers(firstProducerCount);
    measureWindow(workload.getInt("warmup.seconds"));
    runSteps();
    if (brokers != null) {
      load.activateProducers(firstProducerCount);
      for (String fault : workload.getList("faults")) {
        injectFault(brokers, fault);
      }
      if (workload.getInt("move.mib") > 0) {
        new MovePhase(load, brokers, this::reportFigure).measureFigures();
      }
    }
    load.drainProducers();
    if (consumerCount > 0) {
      load.verifyConsumers();
    }
    if (brokers != null && workload.getInt("idle.seconds") > 0) {
      measureIdle(brokers);
    }
    readBack();
    reportFigure("acknowledged.records", meters.acknowledgedCount.doubleValue());
    reportFigure("producer.connections", meters.connectionCount.doubleValue());
    reportFigure("violations", meters.violationCount.doubleValue());
    return figures;
  }

  static double getMillis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }

  private void runSteps() throws InterruptedException {
    double limitMs = workload.getDouble("p99.limit.ms");
    double highestRate = 0;
    int missCount = 0;
    for (int producerCount : workload.getSteps()) {
      load.addProducers(producerCount);
      load.activateProducers(producerCount);
      measureWindow(workload.getInt("step.warmup.seconds"));
      long offered = meters.offeredCount.sum();
      long requests = meters.requestCount.sum();
      double cpuSeconds = brokers == null ? 0 : brokers.getCpuSeconds();
      Window window = measureWindow(workload.getInt("step.seconds"));
      double recordCount = (double) window.produce.getTotalCount();
      String prefix = "producers.%d.".formatted(producerCount);
      double mebibytes = recordCount * workload.getInt("record.bytes") / MEBIBYTE;
      if (brokers != null) {
        cpuSeconds = brokers.getCpuSeconds() - cpuSeconds;
        reportFigure(prefix + "broker.cpu.us.per.record", cpuSeconds * 1e6 / recordCount);
        reportFigure(prefix + "broker.cpu.ms.per.mib", cpuSeconds * 1e3 / mebibytes);
      }
      reportFigure(prefix + "records.per.second", recordCount / window.seconds);
      reportFigure(prefix + "mib.per.second", mebibytes / window.seconds);
      reportFigure(
          prefix + "requests.per.second", (meters.requestCount.sum() - requests) / window.seconds);
      reportFigure(prefix + "produce.p50.ms", getMillis(window.produce, 50));
      reportFigure(prefix + "produce.p99.ms", getMillis(window.produce, 99));
      reportFigure(prefix + "produce.max.ms", getMillis(window.produce, 100));
      reportFigure(prefix + "delivery.p99.ms", getMillis(window.delivery, 99));
      reportFigure(prefix + "generator.delay.p99.ms", getMillis(window.generatorDelay, 99));
      boolean isHeld =
          getMillis(window.produce, 99) < limitMs
              && recordCount >= 0.98 * (meters.offeredCount.sum() - offered);
      highestRate = isHeld ? Math.max(highestRate, recordCount / window.seconds) : highestRate;
      missCount = isHeld ? 0 : missCount + 1;
      if (!isHeld) {
        // The next step must not inherit this one's backlog.
        load.drainProducers();
      }
      if (missCount == 2) {
        break;
      }
    }
    reportFigure("highest.records.per.second", highestRate);
  }

  /** Ends one broker under load, and starts it again once the others have taken over. */
  private void injectFault(BrokerProcesses processes, String fault) throws InterruptedException {
    Routes routes = load.context.routes();
    int brokerId = routes.getLeader(load.context.tracker().getPartition(0)).id();
    measureWindow(workload.getInt("step.warmup.seconds"));
    processes.stop(brokerId, fault.equals("kill"));
    routes.waitForPartitions(partition ->
        partition.leaderId() >= 0
            && Arrays.stream(partition.isrNodes()).noneMatch(id -> id == brokerId));

    // This window's histogram has been filling since before the signal.
    reportFigure(
        fault + ".produce.gap.ms",
        getMillis(measureWindow(workload.getInt("step.seconds")).produce, 100));
    long startNanos = System.nanoTime();
    processes.start(brokerId);
    routes.waitUntilInSync();
    reportFigure(fault + ".restart.until.in.sync.ms", (System.nanoTime() - startNanos) / 1e6);
  }

  private void measureIdle(BrokerProcesses processes) throws IOException, InterruptedException {
    Thread.sleep(Duration.ofSeconds(workload.getInt("idle.settle.seconds")));
    double cpuSeconds = processes.getCpuSeconds();
    int seconds = workload.getInt("idle.seconds");
    Thread.sleep(Duration.ofSeconds(seconds));
    reportFigure(
        "idle.cpu.percent.per.broker",
        (processes.getCpuSeconds() - cpuSeconds) * 100 / seconds / workload.getInt("broker.count"));
    reportFigure(
        "idle.rss.mib.per.broker",
        processes.getResidentBytes() / MEBIBYTE / workload.getInt("broker.count"));
  }

  private void readBack() throws InterruptedException {
    long startNanos = System.nanoTime();
    load.startConsumers(workload.getInt("generator.threads"));
    load.verifyConsumers();
    reportFigure(
        "read.back.mib.per.second",
        meters.consumedCount.doubleValue()
            * workload.getInt("record.bytes")
            / MEBIBYTE
            / ((System.nanoTime() - startNanos) / 1e9));
  }

  /** Lets the load run, and writes a line for each second. */
  private Window measureWindow(int seconds) throws InterruptedException {
    long startNanos = System.nanoTime();
    var produce = new Histogram(3);
    var delivery = new Histogram(3);
    for (int second = 1; second <= seconds; second++) {
      Thread.sleep(Duration.ofSeconds(second).minusNanos(System.nanoTime() - startNanos));
      Histogram produced = meters.produceMicros.getIntervalHistogram();
      Histogram delivered = meters.deliveryMicros.getIntervalHistogram();
      produce.add(produced);
      delivery.add(delivered);
      timeline.printf(
          Locale.ROOT,
          "%d,%d,%.2f,%.2f,%.2f,%d,%.2f,%d%n",
          System.currentTimeMillis(),
          produced.getTotalCount(),
          getMillis(produced, 50),
          getMillis(produced, 99),
          getMillis(produced, 100),
          delivered.getTotalCount(),
          getMillis(delivered, 99),
          meters.retryCount.sumThenReset());
    }
    return new Window(
        (System.nanoTime() - startNanos) / 1e9,
        produce,
        delivery,
        meters.generatorDelayMicros.getIntervalHistogram());
  }

  private void reportFigure(String name, double value) {
    figures.put(name, value);
    System.out.printf(Locale.ROOT, "  %s=%.2f%n", name, value);
  }
}
