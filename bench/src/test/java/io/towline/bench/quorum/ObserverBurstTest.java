package io.towline.bench.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Five real controllers deliver a burst of 50,000 records to 300 observers that long-poll. */
class ObserverBurstTest {
  @TempDir Path directory;

  @Test
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void everyObserverGetsTheCommittedLogWhileOtherChangesCommit() throws Exception {
    try (PortBlock ports = PortBlock.reserve()) {
      runBurst(ports);
    }

    Map<String, Double> figures = Report.readFigures(directory);
    assertThat(figures).containsEntry("checks.records_delivered_past_high_watermark", 0.0);
    assertThat(figures.get("checks.committed_records")).isGreaterThan(80_000);
    assertThat(figures.get("burst.probe_sample_count")).isPositive();
  }

  private void runBurst(PortBlock ports) {
    Path launcher = Distribution.getOutputDirectory("server").resolve("dist/bin/towline");
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx3g",
            "--enable-native-access=ALL-UNNAMED",
            "-Dtowline.root=" + Distribution.getRepositoryRoot(),
            "-cp",
            System.getProperty("java.class.path"),
            QuorumRun.class.getName(),
            Distribution.getRepositoryRoot()
                .resolve("bench/workloads/hollowmere.properties")
                .toString(),
            directory.toString(),
            "systems=towline",
            "phases=burst",
            "burst.count=1",
            "partition.count=30000",
            "topic.count=1000",
            "observer.thread.count=4",
            "generator.scheduling=inherited",
            "base.port=" + ports.getPort(0),
            "towline.env.TOWLINE_JAVA_OPTS=-Xmx1g",
            "towline.format.command="
                + launcher
                + " format --config {config} --cluster-id {cluster_id}",
            "towline.server.command=" + launcher + " server {config}");
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    try (var run = ChildProcess.start(command, directory.resolve("run.log"))) {
      // Each of the run's own waits has a timeout.
      while (run.isAlive()) {
        Waits.sleep(Duration.ofMillis(200));
      }
      new ChildProcess.Result(run.waitForExit(), run.readOutput()).requireSuccess();
    }
  }
}
