package io.towline.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.systemtests.group.ClientProgram;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keys that OpenSSL has encrypted on the nodes, and kcat as their client. */
final class OpenSslClientTest {
  private static final String KEY_PASSWORD = "key-secret";

  @TempDir Path directory;

  @Test
  void servesKcatOverMutualTlsAndSaslWithAnEncryptedPemKey() throws Exception {
    ClientProgram.KCAT.requireInstalled();
    String certificate = directory.resolve("certificate.pem").toString();
    String key = directory.resolve("key.pem").toString();
    run(
            "openssl req -x509 -newkey rsa:2048 -subj /CN=node -addext subjectAltName=IP:%s -passout pass:%s"
                .formatted(PortBlock.HOST, KEY_PASSWORD),
            "-keyout",
            key,
            "-out",
            certificate)
        .requireSuccess();
    // This is OpenSSL's default for a key that it converts: PBES2 with AES-256.
    String encrypted = directory.resolve("encrypted.pem").toString();
    run(
            "openssl pkcs8 -topk8 -v2 aes-256-cbc -passin pass:%1$s -passout pass:%1$s"
                .formatted(KEY_PASSWORD),
            "-in",
            key,
            "-out",
            encrypted)
        .requireSuccess();
    Path keyStore =
        Files.writeString(
            directory.resolve("keystore.pem"),
            Files.readString(Path.of(encrypted)) + Files.readString(Path.of(certificate)));
    String login =
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=node password=secret user_node=secret;";
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .setProperty("listener.security.protocol.map", "CONTROLLER:SSL,BROKER:SASL_SSL")
            .setProperty("ssl.keystore.type", "PEM")
            .setProperty("ssl.keystore.location", keyStore.toString())
            .setProperty("ssl.key.password", KEY_PASSWORD)
            .setProperty("ssl.truststore.type", "PEM")
            .setProperty("ssl.truststore.location", certificate)
            .setProperty("listener.name.broker.ssl.client.auth", "required")
            .setProperty("sasl.enabled.mechanisms", "PLAIN,SCRAM-SHA-256")
            .setProperty("sasl.mechanism.inter.broker.protocol", "PLAIN")
            .setProperty("listener.name.broker.plain.sasl.jaas.config", login)
            .addFormatArguments("--add-scram", "SCRAM-SHA-256=[name=reader,password=reader-secret]")
            .format()) {
      cluster.getNodes().forEach(Node::start);
      String[] options = {
        "-b", cluster.getBootstrapServers(),
        "-X", "security.protocol=SASL_SSL",
        "-X", "ssl.ca.location=" + certificate,
        "-X", "ssl.certificate.location=" + certificate,
        "-X", "ssl.key.location=" + key,
        "-X", "ssl.key.password=" + KEY_PASSWORD,
        "-t", "shipments"
      };
      String plain = "-X sasl.mechanism=PLAIN -X sasl.username=node -X sasl.password=";
      String scram = "-X sasl.mechanism=SCRAM-SHA-256 -X sasl.username=reader -X sasl.password=";
      cluster.waitUntil(
          "the topic",
          () -> run("kcat -L " + plain + "secret", options).output().contains("leader 101"));

      Path message = Files.writeString(directory.resolve("message"), "delivered");
      run(
              "kcat -P " + plain + "secret",
              Stream.concat(Stream.of(options), Stream.of(message.toString()))
                  .toArray(String[]::new))
          .requireSuccess();
      assertThat(run("kcat -C -e -q " + scram + "reader-secret", options).requireSuccess())
          .isEqualTo("delivered\n");
      assertThat(run("kcat -L -m 1 " + scram + "wrong", options).output())
          .contains("SASL authentication error");
    }
  }

  /** Runs the space-separated {@code words}, followed by {@code arguments}. */
  private ChildProcess.Result run(String words, String... arguments) {
    return ChildProcess.run(
        new ProcessBuilder(
            Stream.concat(Stream.of(words.split(" ")), Stream.of(arguments)).toList()),
        directory);
  }
}
