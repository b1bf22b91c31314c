package io.towline.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.network.Listeners;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.sasl.SaslServerConfig;
import io.towline.server.setup.SettingCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A properties file may be refused only with {@link ConfigException}, which names its mistake. */
class ConfigFuzzTest {
  private static final String LOGIN =
      """
      sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256
      listener.name.broker.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required \\
        username="node" password='a\\\\'b' user_node=secret;
      ssl.principal.mapping.rules=RULE:^CN=(.*?),.*$/$1/U,DEFAULT
      max.connections.per.ip.overrides=127.0.0.1:5
      """;

  @TempDir static Path directory;

  /** Returns the example files of the distribution, each with security keys. */
  static Stream<byte[]> listSeeds() throws IOException {
    var seeds = new ArrayList<byte[]>();
    for (String name : List.of("broker", "controller", "single-node")) {
      Path file =
          Path.of(
              System.getProperty("towline.root"), "server/src/dist/config", name + ".properties");
      seeds.add((Files.readString(file).replaceAll("(?m)^#.*\n", "") + LOGIN).getBytes(ISO_8859_1));
    }
    return seeds.stream();
  }

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "1m")
  void acceptsOrRefusesAPropertiesFile(byte[] content) throws IOException {
    try {
      parseProperties(Objects.requireNonNullElse(content, new byte[0]));
    } catch (ConfigException e) {
      assertThat(e.getMessage()).contains("fuzz.properties");
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acceptsEverySeed(byte[] content) throws IOException {
    assertThat(parseProperties(content)).containsExactly("PLAIN", "SCRAM-SHA-256");
  }

  /** Runs every parser, and returns the SASL mechanisms. */
  private static List<String> parseProperties(byte[] content) throws IOException {
    // Without a provider's class, no input can make the parser open another file.
    String text = new String(content, ISO_8859_1).replace("ConfigProvider", "");
    Config config =
        ConfigFile.load(Files.writeString(directory.resolve("fuzz.properties"), text, ISO_8859_1));
    SettingCatalog.validate(config);
    var _ = new Listeners(config);
    return new SaslServerConfig(config, "BROKER", CredentialStore.EMPTY).getMechanismNames();
  }
}
