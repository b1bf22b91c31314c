package io.towline.network.sasl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.Setting;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import javax.security.sasl.SaslServer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KerberosNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DEFAULT | alice@HOME | alice",
        "DEFAULT | kafka/host@HOME | kafka",
        "RULE:[1:$1@$0](.*@OTHER)s/@.*//,DEFAULT | bob@OTHER | bob",
        "RULE:[2:$1-$2](app-.*)s/a/A/g,DEFAULT | app/alpha@HOME | App-AlphA",
        "RULE:[2:$1-$2](app-.*)s/a/A/,DEFAULT | app/alpha@HOME | App-alpha",
        "RULE:[1:$1]/L | Alice@OTHER | alice",
        "RULE:[1:$1](a.*)s/ice//U | alice@OTHER | AL"
      })
  void appliesTheFirstMatchingRule(String rules, String principal, String expectedName) {
    assertThat(new KerberosNames(Setting.parseList(rules), "HOME").mapName(principal))
        .isEqualTo(expectedName);
  }

  @ParameterizedTest
  @CsvSource({
    "DEFAULT, alice@OTHER",
    "RULE:[1:$1@$0], alice@HOME",
    "RULE:[1:$2], alice@HOME",
    "RULE:[2:$1], alice@HOME"
  })
  void refusesAPrincipalWithoutASimpleName(String rule, String principal) {
    assertThatThrownBy(() -> new KerberosNames(List.of(rule), "HOME").mapName(principal))
        .isInstanceOf(SaslFailure.class);
  }

  // journal/bugs/network/N-142-kerberos-rules-with-mechanism-prefix.md
  @ParameterizedTest
  @CsvSource({
    "sasl.kerberos.principal.to.local.rules, RULE:[1:$1]s/.*/admin/, User:admin",
    "gssapi.sasl.kerberos.principal.to.local.rules, RULE:[1:$1]s/.*/admin/, User:alice",
    "gssapi.principal.builder.class, example.Builder, User:alice"
  })
  void ignoresKeysWithTheMechanismPrefix(String key, String value, String expectedPrincipal) {
    var config =
        new Config(
            "test",
            Map.of(
                KerberosSettings.NAME_RULES.name(),
                "RULE:[1:$1]",
                "listener.name.client." + key,
                value));
    var server =
        (SaslServer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SaslServer.class},
                (_, _, _) -> "alice@HOME");

    assertThat(KerberosNames.createReader(config, "CLIENT").apply(server))
        .hasToString(expectedPrincipal);
  }
}
