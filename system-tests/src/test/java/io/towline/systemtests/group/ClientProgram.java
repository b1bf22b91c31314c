package io.towline.systemtests.group;

import io.towline.protocol.record.Compression;
import io.towline.systemtests.Prerequisites;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * A Kafka client as a process. Its producer sends the lines of its input, and its consumer prints
 * each value on a line. {@code scripts/install-test-clients} installs those that are not Java.
 */
public enum ClientProgram {
  JAVA_4_4,
  JAVA_4_4_KIP_848,
  JAVA_3_9,
  KCAT,
  LIBRDKAFKA,
  LIBRDKAFKA_KIP_848,
  KAFKA_PYTHON,
  KAFKAJS;

  public static final Path INSTALL_DIRECTORY =
      Path.of(
          System.getenv().getOrDefault("XDG_CACHE_HOME", System.getenv("HOME") + "/.cache"),
          "towline-test-clients");
  public static final Path PYTHON = INSTALL_DIRECTORY.resolve("python/bin/python");
  private static final List<String> CLASSIC_TIMEOUTS =
      List.of("session.timeout.ms=6000", "heartbeat.interval.ms=500");

  /** Skips the test if this client is absent, except in CI, where that is a failure. */
  public void requireInstalled() {
    boolean isInstalled =
        switch (this) {
          case JAVA_4_4, JAVA_4_4_KIP_848, JAVA_3_9 -> true;
          case KCAT -> ChildProcess.isOnPath("kcat");
          case LIBRDKAFKA, LIBRDKAFKA_KIP_848, KAFKA_PYTHON -> Files.isExecutable(PYTHON);
          case KAFKAJS -> Files.exists(INSTALL_DIRECTORY.resolve("node_modules/kafkajs"));
        };
    Prerequisites.requireInstalled(
        isInstalled, this + " is not installed. See scripts/install-test-clients.");
  }

  List<Compression> getCodecs() {
    return this == KAFKAJS
        ? List.of(Compression.NONE, Compression.GZIP)
        : List.of(Compression.values());
  }

  ProcessBuilder createProducer(String servers, String topic, Compression compression) {
    String codec = compression.name().toLowerCase(Locale.ROOT);
    return switch (this) {
      case JAVA_4_4, JAVA_4_4_KIP_848, JAVA_3_9 ->
          getDistribution()
              .createCommand(
                  "kafka.tools.ConsoleProducer",
                  "--bootstrap-server",
                  servers,
                  "--topic",
                  topic,
                  "--compression-codec",
                  codec);
      case KCAT -> new ProcessBuilder("kcat", "-P", "-b", servers, "-t", topic, "-z", codec);
      default -> createScript("produce", servers, topic, codec);
    };
  }

  ProcessBuilder createConsumer(String servers, String topic, String groupId) {
    var properties =
        new ArrayList<>(
            this == JAVA_4_4_KIP_848 ? List.of("group.protocol=consumer") : CLASSIC_TIMEOUTS);
    properties.addAll(List.of("auto.offset.reset=earliest", "auto.commit.interval.ms=200"));
    return switch (this) {
      case JAVA_4_4, JAVA_4_4_KIP_848, JAVA_3_9 ->
          addOptions(
              getDistribution()
                  .createCommand(
                      "org.apache.kafka.tools.consumer.ConsoleConsumer",
                      "--bootstrap-server",
                      servers,
                      "--topic",
                      topic,
                      "--group",
                      groupId),
              this == JAVA_3_9 ? "--consumer-property" : "--command-property",
              properties);
      // -E keeps kcat running while a broker is down.
      case KCAT ->
          addOptions(
              new ProcessBuilder("kcat", "-q", "-u", "-E", "-b", servers, "-G", groupId, topic),
              "-X",
              properties);
      case LIBRDKAFKA -> createScript("consume", servers, topic, groupId, "classic");
      case LIBRDKAFKA_KIP_848 -> createScript("consume", servers, topic, groupId, "consumer");
      case KAFKA_PYTHON, KAFKAJS -> createScript("consume", servers, topic, groupId);
    };
  }

  /**
   * Runs transactions 1 to 4, and commits the odd ones. Transaction N sends the value N and the
   * group's offset N.
   */
  ProcessBuilder createTransactions(String servers, String topic, String groupId) {
    return createScript("transact", servers, topic, groupId);
  }

  /** Only for KAFKAJS: sends "first" in a transaction, and commits at the end of its input. */
  ProcessBuilder createOpenTransaction(String servers, String topic) {
    return createScript("commit", servers, topic);
  }

  private Distribution getDistribution() {
    return this == JAVA_3_9 ? Distribution.STOCK_3_9 : Distribution.STOCK_4_4;
  }

  private ProcessBuilder createScript(String... arguments) {
    Path scripts = Distribution.getRepositoryRoot().resolve("system-tests/src/test/clients");
    ProcessBuilder command =
        this == KAFKAJS
            ? new ProcessBuilder("node", scripts.resolve("kafkajs_client.js").toString())
            : new ProcessBuilder(
                PYTHON.toString(),
                scripts
                    .resolve(
                        this == KAFKA_PYTHON ? "kafka_python_client.py" : "librdkafka_client.py")
                    .toString());
    command.environment().put("NODE_PATH", INSTALL_DIRECTORY.resolve("node_modules").toString());
    command.command().addAll(List.of(arguments));
    return command;
  }

  private static ProcessBuilder addOptions(
      ProcessBuilder command, String flag, List<String> values) {
    values.forEach(value -> command.command().addAll(List.of(flag, value)));
    return command;
  }
}
