package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.PortBlock;
import io.towline.testkit.ProducerWorkload;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandLineTest {
  private static final int EXIT_USAGE = 2;

  @TempDir Path directory;

  @Test
  void runsDemoWithoutLoss() {
    String output =
        ChildProcess.run(Distribution.TOWLINE.createCommand("demo"), directory).requireSuccess();
    assertThat(output)
        .contains("kill -9 controller", "kill -9 broker")
        .containsPattern("acknowledged +([1-9][\\d,]*)\\Rfound +\\1\\Rlost +0\\R");
  }

  /** The JVM would run that code on a processor that lacks the training machine's instructions. */
  @Test
  void loadsNoMachineCodeFromTheStartUpCache() {
    ProcessBuilder command = Distribution.TOWLINE.createCommand("server", "--help");
    command.environment().put("TOWLINE_JAVA_OPTS", "-XX:+PrintFlagsFinal");
    assertThat(ChildProcess.run(command, directory).requireSuccess())
        .containsPattern("AOTAdapterCaching += false .*command line")
        .containsPattern("AOTStubCaching += false .*command line");
  }

  @Test
  void stopsEveryNodeAndKeepsDataForNextRunOfUp() throws Exception {
    try (var ports = PortBlock.reserve();
        var firstRun = new UpProcess(directory, ports);
        var producer =
            ProducerWorkload.start(
                firstRun.getClientProperties(), new NewTopic("shipments", 3, (short) 3))) {
      producer.waitForProgress(300);
      producer.stop();
      firstRun.terminate();
      assertThat(ports.isUnused()).isTrue();
      try (var _ = new UpProcess(directory, ports)) {
        producer.verifyRecords();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "node.id, first",
    "process.roles, leader",
    "controller.quorum.voters, 1@nowhere",
    "controller.quorum.fetch.timeout.ms, -5",
    "authorizer.class.name, com.example.Authorizer",
    "create.topic.policy.class.name, com.example.Policy",
    "principal.builder.class, java.lang.String"
  })
  void namesFileKeyAndValueOfBadConfig(String key, String value) throws IOException {
    try (var cluster =
        new ClusterBuilder(directory).addControllers(1, Distribution.TOWLINE).format()) {
      Path file = cluster.getNode(1).getConfigFile();
      cluster.getNode(1).setProperty(key, value);
      var result =
          ChildProcess.run(
              Distribution.TOWLINE.createCommand("server", file.toString()), directory);
      assertThat(result.output()).contains(file.toString(), key, value).doesNotContain("\tat ");
      assertThat(result.exitStatus()).isEqualTo(EXIT_USAGE);
    }
  }
}
