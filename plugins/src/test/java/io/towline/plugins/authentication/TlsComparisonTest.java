package io.towline.plugins.authentication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.Algorithm;
import io.netty.pkitesting.X509Bundle;
import io.towline.config.Config;
import io.towline.network.SecurityProtocol;
import io.towline.network.tls.TlsContext;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.AlgorithmParameters;
import java.security.Key;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** TLS settings that stock accepts give the same handshake on Towline. */
class TlsComparisonTest {
  private static final String KEY = "ssl.keystore.key";
  private static final String CHAIN = "ssl.keystore.certificate.chain";
  private static final String TRUSTED = "ssl.truststore.certificates";

  @TempDir private Path directory;

  private final X509Bundle authority = createAuthority("CN=authority");
  private final Map<String, String> properties = createProperties(Algorithm.ecp256);

  TlsComparisonTest() throws Exception {}

  static Stream<Named<UnaryOperator<String>>> listPemForms() {
    return Stream.of(
        Named.of("LF", text -> text),
        Named.of("CRLF", text -> text.replace("\n", "\r\n")),
        Named.of("CR", text -> text.replace("\n", "\r")),
        Named.of("one line", text -> text.replace("\n", " ").replaceAll("- +-", "-\n-")),
        Named.of("trailing spaces", text -> text.replace("\n", " \n")),
        Named.of("indentation", text -> text.replace("\n", "\n \t")),
        Named.of("empty lines", text -> text.replace("\n", "\n\n")),
        Named.of("no padding", text -> text.replace("=", "")),
        Named.of("three dashes", text -> text.replace("-----", "---")),
        Named.of("wide label", text -> text.replace("PRIVATE KEY", "PRIVATE  KEY")),
        Named.of("X509 label", text -> text.replace(" CERTIFICATE", " X509 CERTIFICATE")),
        Named.of("TRUSTED label", text -> text.replace(" CERTIFICATE", " TRUSTED CERTIFICATE")),
        Named.of("EC label", text -> text.replace(" PRIVATE", " EC PRIVATE")),
        Named.of("header", text -> text.replaceAll("(-BEGIN.*\n)", "$1Comment-Text: a b\n\n")),
        Named.of(
            "attributes",
            text -> text.replace("-----BEGIN", "Bag Attributes\n  name: \u00e9\n-----BEGIN")),
        Named.of(
            "other block",
            text -> "-----BEGIN EC PARAMETERS-----\nAAAA\n-----END EC PARAMETERS-----\n" + text));
  }

  // journal/bugs/network/N-693-pem-with-spaces.md
  @ParameterizedTest
  @MethodSource("listPemForms")
  void loadsAPemFormInlineAndFromFiles(UnaryOperator<String> form) throws Exception {
    for (String key : List.of(KEY, CHAIN, TRUSTED)) {
      properties.put(key, form.apply(properties.get(key)));
    }
    assertEqualHandshakes();

    String keyStore = properties.remove(CHAIN) + "\n" + properties.remove(KEY);
    properties.put("ssl.keystore.location", writeFile("key.pem", keyStore));
    properties.put("ssl.truststore.location", writeFile("ca.pem", properties.remove(TRUSTED)));
    assertEqualHandshakes();
  }

  @ParameterizedTest
  @EnumSource(names = {"ecp384", "rsa2048"})
  void loadsAKeyOfEachAlgorithm(Algorithm algorithm) throws Exception {
    properties.putAll(createProperties(algorithm));

    assertEqualHandshakes();
  }

  /** Stock 4.4.0 refuses such a key. */
  @Test
  void loadsAnEdwardsCurveKey() throws Exception {
    properties.putAll(createProperties(Algorithm.ed25519));

    assertThat(describeTowlineHandshake()).startsWith("TLSv1.3");
  }

  @ParameterizedTest
  @CsvSource({
    "PBEWithSHA1AndDESede, secret",
    "PBEWithMD5AndDES, secret",
    "PBEWithHmacSHA256AndAES_256, secret",
    "PBEWithHmacSHA1AndAES_128, secret",
    "PBEWithHmacSHA256AndAES_256, ''"
  })
  void decryptsAKey(String algorithm, String password) throws Exception {
    Key secret =
        SecretKeyFactory.getInstance(algorithm)
            .generateSecret(new PBEKeySpec(password.toCharArray()));
    var cipher = Cipher.getInstance(algorithm);
    cipher.init(Cipher.ENCRYPT_MODE, secret);
    byte[] encrypted =
        cipher.doFinal(Base64.getMimeDecoder().decode(properties.get(KEY).replaceAll("-.*-", "")));
    var parameters =
        AlgorithmParameters.getInstance(algorithm.contains("AES") ? "PBES2" : algorithm);
    parameters.init(cipher.getParameters().getEncoded());
    properties.put(
        KEY,
        formatBlock(
            "ENCRYPTED PRIVATE KEY",
            new EncryptedPrivateKeyInfo(parameters, encrypted).getEncoded()));
    properties.put("ssl.key.password", password);

    assertEqualHandshakes();
  }

  @Test
  void trustsNoAuthorityThatIsCommentedOut() throws Exception {
    properties.put(
        TRUSTED,
        createAuthority("CN=other").getCertificatePEM()
            + properties.get(TRUSTED).replaceAll("(?m)^", "# "));

    assertThat(describeStockHandshake()).isEqualTo("refused");
    assertThat(describeTowlineHandshake()).isEqualTo("refused");
  }

  // journal/bugs/network/N-694-empty-enabled-protocols.md
  @Test
  void acceptsEachEmptyValueThatStockAccepts() throws Exception {
    var complete = Map.copyOf(properties);
    int comparedCount = 0;
    for (String key :
        SecurityProperties.parseProperties(new Config("test", complete), "CLIENT").keySet()) {
      properties.clear();
      properties.putAll(complete);
      properties.put(key, "");
      if (key.startsWith("ssl.") && isAcceptedByStock()) {
        assertThat(describeTowlineHandshake()).as(key).isEqualTo(describeStockHandshake());
        comparedCount++;
      }
    }
    assertThat(comparedCount).isGreaterThanOrEqualTo(3);
  }

  private boolean isAcceptedByStock() {
    try {
      return !describeStockHandshake().equals("refused");
    } catch (KafkaException | IllegalArgumentException _) {
      return false;
    }
  }

  private void assertEqualHandshakes() {
    assertThat(describeStockHandshake()).startsWith("TLSv1.3");
    assertThat(describeTowlineHandshake()).isEqualTo(describeStockHandshake());
  }

  private String describeStockHandshake() {
    try (var factory = new DefaultSslEngineFactory()) {
      factory.configure(
          SecurityProperties.parseProperties(new Config("test", properties), "CLIENT"));
      return describeHandshake(
          factory.createClientSslEngine("localhost", 1, "https"),
          factory.createServerSslEngine("localhost", 1));
    }
  }

  private String describeTowlineHandshake() {
    var context =
        new TlsContext(
            new Config("test", properties), "CLIENT", SecurityProtocol.SSL, /* isBound= */ true);
    return describeHandshake(
        context
            .createClientHandler(ByteBufAllocator.DEFAULT, "localhost", 1, Runnable::run)
            .engine(),
        context.createServerHandler(ByteBufAllocator.DEFAULT, Runnable::run).engine());
  }

  /** Returns the protocol and the chain that the client has verified. */
  private static String describeHandshake(SSLEngine client, SSLEngine server) {
    var toServer = ByteBuffer.allocate(1 << 16);
    var toClient = ByteBuffer.allocate(1 << 16);
    try {
      for (int round = 0; round < 20; round++) {
        advanceEngine(client, toClient, toServer);
        advanceEngine(server, toServer, toClient);
      }
      return client.getSession().getProtocol() + List.of(client.getSession().getPeerCertificates());
    } catch (SSLException _) {
      return "refused";
    }
  }

  private static void advanceEngine(SSLEngine engine, ByteBuffer input, ByteBuffer output)
      throws SSLException {
    engine.wrap(ByteBuffer.allocate(0), output);
    engine.unwrap(input.flip(), ByteBuffer.allocate(1 << 16));
    input.compact();
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
  }

  private String writeFile(String name, String text) throws Exception {
    return Files.writeString(directory.resolve(name), text, ISO_8859_1).toString();
  }

  private Map<String, String> createProperties(Algorithm algorithm) throws Exception {
    X509Bundle node =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanDnsName("localhost")
            .algorithm(algorithm)
            .buildIssuedBy(authority);
    var values = new HashMap<String, String>();
    values.put(KEY, formatBlock("PRIVATE KEY", node.getKeyPair().getPrivate().getEncoded()));
    values.put(CHAIN, node.getCertificatePathPEM());
    values.put(TRUSTED, authority.getCertificatePEM());
    values.replaceAll((_, text) -> text.replace("\r", ""));
    values.put("ssl.keystore.type", "PEM");
    values.put("ssl.truststore.type", "PEM");
    return values;
  }

  private static String formatBlock(String label, byte[] body) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(body), label);
  }

  private static X509Bundle createAuthority(String subject) throws Exception {
    return new CertificateBuilder()
        .subject(subject)
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }
}
