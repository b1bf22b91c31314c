package io.towline.network.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBufAllocator;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.towline.config.Config;
import io.towline.network.SecurityProtocol;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownTlsBugsTest {
  private final X509Bundle identity =
      new CertificateBuilder().subject("CN=node").setIsCertificateAuthority(true).buildSelfSigned();

  KnownTlsBugsTest() throws Exception {}

  // journal/bugs/network/N-693-pem-with-spaces.md
  @ParameterizedTest
  @ValueSource(strings = {" ", " \n", "\n  "})
  void loadsPemTextWithSpaces(String lineSeparator) {
    assertThat(KeyMaterial.load(createConfig("\n")).chains()).hasSize(1);

    Throwable failure = catchThrowable(() -> KeyMaterial.load(createConfig(lineSeparator)));

    assertThatThrownBy(() -> assertThat(failure).isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("cannot load the key store");
  }

  // journal/bugs/network/N-694-empty-enabled-protocols.md
  @Test
  void enablesTheDefaultProtocolsForAnEmptyList() {
    Config config = createConfig("\n");
    assertThat(listProtocols(config)).contains("TLSv1.3");

    String[] protocols =
        listProtocols(config.withOverrides(Map.of(TlsSettings.ENABLED_PROTOCOLS.name(), "")));

    assertThatThrownBy(() -> assertThat(protocols).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  private static String[] listProtocols(Config config) {
    return new TlsContext(config, "CLIENT", SecurityProtocol.SSL, /* isBound= */ true)
        .createServerHandler(ByteBufAllocator.DEFAULT, Runnable::run)
        .engine()
        .getEnabledProtocols();
  }

  private Config createConfig(String lineSeparator) {
    return new Config(
        "test",
        Map.of(
            "ssl.keystore.key",
            identity.getPrivateKeyPEM().replaceAll("\\R", lineSeparator),
            "ssl.keystore.certificate.chain",
            identity.getCertificatePathPEM().replaceAll("\\R", lineSeparator)));
  }
}
