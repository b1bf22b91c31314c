package io.towline.plugins.authentication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.sasl.SaslClientConfig;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslMechanisms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.URIParameter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import javax.security.auth.Subject;
import javax.security.auth.login.Configuration;
import javax.security.auth.login.LoginContext;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.JaasContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

// journal/bugs/network/N-695-jaas-escapes.md
/** A JAAS entry or file that stock accepts gives the same credentials on Towline. */
class JaasComparisonTest {
  private static final String KEY = "sasl.jaas.config";
  private static final SaslMechanism PLAIN = SaslMechanisms.parse("PLAIN");
  private static final List<String> GAPS =
      List.of(" ", "\t", "\n", "\r\n", " /* a;\"b */ ", " // a=\"b\n", " / a\n", "\f");
  private static final List<String> FRAGMENTS =
      List.of(
          "a", "Z", "7", "-", "_", "$", ".", " ", ";", "=", "/", "//", "/*", "#", "@", "'", "\"",
          "\\", "\\\\", "\\t", "\\b", "\\f", "\\n", "\\r", "\\a", "\\v", "\\52", "\\477", "\\8",
          "\\\"", "\\x41", "\n", "${a}", "\u00e9", "\u0085", "\u4e2d");

  @TempDir private Path directory;

  @AfterEach
  void resetJaasFile() {
    Configuration.setConfiguration(null);
  }

  @Test
  void readsRandomEntriesAsStockDoes() {
    var random = new Random(695);
    int comparedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      String entry = createEntry(random);
      Map<String, ?> options;
      try {
        options =
            JaasContext.loadClientContext(Map.of(KEY, new Password(entry.trim())))
                .configurationEntries()
                .getFirst()
                .getOptions();
      } catch (IllegalArgumentException _) {
        continue;
      }
      // Stock also takes a stray symbol before '=' for an option without a name.
      if (options.keySet().stream().allMatch(name -> name != null)
          && options.get("password") instanceof String password
          && !password.isEmpty()) {
        assertThat(createToken(Map.of(KEY, entry))).as(entry).isEqualTo("\0alice\0" + password);
        comparedCount++;
      }
    }
    assertThat(comparedCount).isGreaterThan(5000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{plain}",
        "{plain} needed username=a password=secret;",
        "{plain} required username=a password=secret",
        "{plain} required username=a password=\"secret;",
        "{plain} required username=a password secret;",
        "{plain} required username=a password=secret;;",
        "{plain} required username=a password=secret; {plain} required;"
      })
  void refusesAMalformedEntryWithoutQuotingIt(String template) {
    String entry = insertModules(template);

    assertThatThrownBy(() -> JaasContext.loadClientContext(Map.of(KEY, new Password(entry))))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> createToken(Map.of(KEY, entry)))
        .isInstanceOf(ConfigException.class)
        .hasMessageNotContaining("secret");
  }

  @Test
  void acceptsUnquotedWordsThatStockRefuses() {
    String entry = insertModules("{plain} required username=a@b password=12+3;");

    assertThat(createToken(Map.of(KEY, entry))).isEqualTo("\0a@b\00012+3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{plain} required username=a password=\"x\\ty\";",
        "{scram} required username=a password=b;",
        "{plain} required user_c=d; {scram} required username=a password=b;",
        "{plain} required user_c=d; {plain} required username=a password=\"${java.version}\";",
        "{plain} required username=a password=b; {scram} required username=c password=d;"
      })
  void logsInWithTheCredentialsOfStock(String entries) throws Exception {
    installJaasFile("KafkaClient { %s };".formatted(entries));
    var stock = new LoginContext("KafkaClient");
    stock.login();
    Subject subject = stock.getSubject();

    assertThat(createToken(Map.of()).split("\0", -1))
        .containsExactly(
            "",
            subject.getPublicCredentials(String.class).iterator().next(),
            subject.getPrivateCredentials(String.class).iterator().next());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "KafkaServer { {plain} required user_a=b; {plain} required user_c=d user_a=e; };",
        "KafkaServer { {scram} required user_a=e; {plain} optional user_a=b user_c=d; };",
        "KafkaServer { {plain} required user_a=e; }; client.KafkaServer { {plain} required user_a=b user_c=d; };"
      })
  void acceptsTheUsersOfStock(String text) throws Exception {
    installJaasFile(text);
    JaasContext stock =
        JaasContext.loadServerContext(new ListenerName("CLIENT"), "PLAIN", Map.of());
    SaslMechanism.Authenticator authenticator =
        PLAIN.createAuthenticator(new Config("test", Map.of()), "CLIENT", null);

    for (String userName : List.of("a", "c")) {
      String password =
          JaasContext.configEntryOption(
              stock.configurationEntries(), "user_" + userName, PLAIN.loginModule());
      byte[] token = "\0%s\0%s".formatted(userName, password).getBytes(UTF_8);
      assertThat(authenticator.startExchange().evaluate(token).join().principal())
          .hasToString("User:" + userName);
    }
  }

  private void installJaasFile(String template) throws IOException, GeneralSecurityException {
    Path file = Files.writeString(directory.resolve("jaas.conf"), insertModules(template));
    Configuration.setConfiguration(
        Configuration.getInstance("JavaLoginConfig", new URIParameter(file.toUri())));
  }

  private static String insertModules(String template) {
    return template
        .replace("{plain}", PLAIN.loginModule())
        .replace("{scram}", SaslMechanisms.SCRAM_SHA_256.loginModule());
  }

  private static String createToken(Map<String, String> properties) {
    SaslMechanism.Login login =
        SaslClientConfig.forClient(new Config("test", properties), PLAIN).login();
    return new String(login.startExchange("localhost").createFirstToken(), UTF_8);
  }

  private static String createEntry(Random random) {
    var password = new StringBuilder();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      password.append(FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
    }
    var entry = new StringBuilder();
    String flag = List.of("required", "Requisite", "SUFFICIENT", "optional").get(random.nextInt(4));
    for (String token :
        List.of(
            PLAIN.loginModule(),
            flag,
            "username",
            "=",
            "alice",
            "password",
            "=",
            password.toString(),
            ";")) {
      String quote = token.matches("[=;]") ? "" : List.of("", "\"", "'").get(random.nextInt(3));
      entry.append(GAPS.get(random.nextInt(GAPS.size()))).append(quote).append(token).append(quote);
    }
    return entry.toString();
  }
}
