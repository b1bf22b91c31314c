package io.towline.network.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.RequestSender;
import io.towline.network.SecurityProtocol;
import io.towline.network.tls.TlsContext;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Records;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataRequestBuilder;
import io.towline.protocol.message.client.MetadataResponseBuilder;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class TlsTest {
  private static final String PASSWORD = "store-secret";
  private final Instant expiry =
      Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);

  private final X509Bundle authority = createAuthority();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"JKS", "PKCS12", "PEM", "inline"})
  void authenticatesBothSidesWithEveryStoreFormat(String format) throws Exception {
    try (var node =
        new TestNode(createConfig(format, issueCertificate("node", TestNode.HOST))).start()) {
      assertThat(TestNode.getPrincipal(node.createSender())).isEqualTo("User:CN=node,O=Towline");
      assertThat(node.network.getStatus().certificateExpiries())
          .isEqualTo(Map.of("CONTROLLER", expiry));
    }
  }

  @ParameterizedTest
  @EnumSource
  void sendsAndReleasesPooledRecords(PooledTransfer.CloseTime closeTime) throws Exception {
    try (var node = new TestNode(createConfig("PEM", issueCertificate("node", TestNode.HOST)))) {
      PooledTransfer.verifyTransfer(node, closeTime);
    }
  }

  @Test
  void completesAHandshakeBesideTheSharedEventLoopsAndThenMovesThere() throws Exception {
    Map<String, String> config = createConfig("PEM", issueCertificate("node", TestNode.HOST));
    config.put("ssl.client.auth", "none");
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    var threadName = new CompletableFuture<String>();
    var release = new CompletableFuture<Void>();
    try (var node = new TestNode(config)) {
      FileTransfer.serveRecords(
          node,
          _ -> {
            threadName.complete(Thread.currentThread().getName());
            return Records.EMPTY;
          });
      node.start().network.eventLoops().forEach(loop -> loop.execute(release::join));
      try (var client = new RawClient(node.port, context.getSocketFactory())) {
        client.startTlsHandshake();
        release.complete(null);
        client.send(new FetchRequestBuilder().build(), 17);
      } finally {
        release.complete(null);
      }
    }
    assertThat(threadName.join()).startsWith("network-");
  }

  @Test
  void sendsFileRegionsThroughTls() throws Exception {
    try (var node = new TestNode(createConfig("PEM", issueCertificate("node", TestNode.HOST)))) {
      FileTransfer.verifyTransfer(node, directory);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "TLSv1.3, TLS_AES_256_GCM_SHA384",
    "TLSv1.3, TLS_CHACHA20_POLY1305_SHA256",
    "TLSv1.2, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
    "TLSv1.2, TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA384"
  })
  void sendsResponsesOfAnySizeWhileKeysChange(String protocol, String cipher) throws Exception {
    Map<String, String> config = createConfig("PEM", issueCertificate("node", TestNode.HOST));
    config.putAll(
        Map.of(
            "ssl.client.auth",
            "none",
            "ssl.enabled.protocols",
            protocol,
            "ssl.cipher.suites",
            cipher));
    byte[] bytes = new byte[8 << 20];
    new Random(1).nextBytes(bytes);
    ByteBuffer content = ByteBuffer.allocateDirect(bytes.length).put(bytes);
    SSLContext context = SSLContext.getInstance(protocol);
    context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    try (var node = new TestNode(config)) {
      FileTransfer.serveRecords(
          node, request -> new Records.Memory(content.slice(0, request.maxBytes())));
      try (var client = new RawClient(node.start().port, context.getSocketFactory())) {
        for (int sizeBytes : List.of(0, 1, 8_150, 16_384, 16_385, 300_000, bytes.length)) {
          client.startTlsHandshake();
          // The first response meets the handshake, and the last one follows it.
          for (int count = 0; count < 3; count++) {
            FileTransfer.verifyRecords(
                client.send(new FetchRequestBuilder().setMaxBytes(sizeBytes).build(), 17),
                content.slice(0, sizeBytes));
          }
        }
      }
    }
  }

  @Test
  void closesOnlyTheConnectionWhoseFileRegionCannotBeRead() throws Exception {
    try (var node = new TestNode(createConfig("PEM", issueCertificate("node", TestNode.HOST)));
        var file = FileChannel.open(Files.write(directory.resolve("short"), new byte[300_000]))) {
      FileTransfer.serveRecords(node, _ -> new Records.File(file, 0, 400_000));
      RequestSender sender = node.start().createSender();
      assertThat(
              TestNode.getFailure(
                      sender.send(new FetchRequestBuilder().build(), TestNode.TIMEOUT_MS))
                  .getReason())
          .isEqualTo(Reason.RESET);
      assertThat(TestNode.getPrincipal(node.createSender())).startsWith("User:CN=node");
    }
  }

  @Test
  void keepsItsSessionWhenAConnectionMoves() throws Exception {
    try (var node = new TestNode(createConfig("PEM", issueCertificate("node", TestNode.HOST)))) {
      EventLoop target = node.network.createEventLoops("target", 1).next();
      node.server.register(
          MetadataRequest.class,
          exchange -> {
            exchange.connection().moveTo(target);
            exchange.sendResponse(
                new MetadataResponseBuilder()
                    .setClusterId(Thread.currentThread().getName())
                    .build());
          });
      RequestSender sender = node.start().createSender();
      sender.send(new MetadataRequestBuilder().build(), TestNode.TIMEOUT_MS).join();
      assertThat(
              sender
                  .send(new MetadataRequestBuilder().build(), TestNode.TIMEOUT_MS)
                  .join()
                  .clusterId())
          .isEqualTo("target-0");
    }
  }

  @Test
  void appliesListenerPrefixedMappingRules() throws Exception {
    Map<String, String> config = createConfig("PEM", issueCertificate("node", TestNode.HOST));
    config.put("ssl.principal.mapping.rules", "RULE:.*/unprefixed/");
    config.put("listener.name.controller.ssl.principal.mapping.rules", "RULE:^CN=(.*?),.*$/$1/U");
    try (var node = new TestNode(config).start()) {
      assertThat(TestNode.getPrincipal(node.createSender())).isEqualTo("User:NODE");
    }
  }

  @Test
  void closesAConnectionWhoseSubjectMatchesNoRule() throws Exception {
    Map<String, String> config = createConfig("PEM", issueCertificate("node", TestNode.HOST));
    config.put("ssl.principal.mapping.rules", "RULE:^CN=other$/other/");
    try (var node = new TestNode(config).start()) {
      TestNode.getFailure(node.createSender());
      assertThat(node.network.getStatus().countRequestsByApi())
          .containsEntry(ApiKey.API_VERSIONS, 0L);
    }
  }

  @Test
  void checksTheHostNameUnlessThatIsTurnedOff() throws Exception {
    Map<String, String> config = createConfig("PEM", issueCertificate("node", "127.0.0.2"));
    try (var node = new TestNode(config).start()) {
      assertThat(TestNode.getFailure(node.createSender()).getReason())
          .isEqualTo(Reason.AUTHENTICATION_FAILED);
    }
    config.put("ssl.endpoint.identification.algorithm", "");
    try (var node = new TestNode(config).start()) {
      assertThat(TestNode.getPrincipal(node.createSender())).startsWith("User:CN=node");
    }
  }

  @Test
  void servesNeitherPlaintextNorAClientWithoutATrustedCertificate() throws Exception {
    X509Bundle untrusted =
        new CertificateBuilder().subject("CN=untrusted").buildIssuedBy(createAuthority());
    var trusting =
        Map.of(
            "security.protocol",
            "SSL",
            "ssl.truststore.certificates",
            authority.getCertificatePEM());
    var clients =
        List.of(
            new Config("plaintext", Map.of()),
            new Config("anonymous", trusting),
            new Config("untrusted", trusting)
                .withOverrides(
                    Map.of(
                        "ssl.keystore.key",
                        untrusted.getPrivateKeyPEM(),
                        "ssl.keystore.certificate.chain",
                        untrusted.getCertificatePEM())));
    try (var node =
        new TestNode(createConfig("PEM", issueCertificate("node", TestNode.HOST))).start()) {
      for (Config config : clients) {
        try (var client = new ClientNetwork(config)) {
          TestNode.getFailure(client.createClient("test").createSender(TestNode.HOST, node.port));
        }
      }
      assertThat(node.network.getStatus().countRequestsByApi())
          .containsEntry(ApiKey.API_VERSIONS, 0L);
    }
  }

  @Test
  void reloadsAChangedKeyStoreAndSurvivesABrokenOne() throws Exception {
    Map<String, String> config = createConfig("PKCS12", issueCertificate("old", TestNode.HOST));
    config.put("towline.ssl.reload.check.interval.ms", "10");
    config.put("ssl.allow.dn.changes", "true");
    try (var node = new TestNode(config).start()) {
      RequestSender established = node.createSender();
      TestNode.getPrincipal(established);
      Files.writeString(Path.of(config.get("ssl.keystore.location")), "truncated");
      assertThatThrownBy(() -> node.network.validate(node.createConfig(config)))
          .hasMessageContaining("ssl.keystore.location");
      assertThat(TestNode.getPrincipal(node.createSender())).startsWith("User:CN=old");
      createConfig("PKCS12", issueCertificate("new", TestNode.HOST));
      while (!TestNode.getPrincipal(node.createSender()).startsWith("User:CN=new")) {
        Thread.sleep(10);
      }
      assertThat(TestNode.getPrincipal(established)).startsWith("User:CN=old");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ssl.keystore.password, wrong, ssl.keystore.location",
    "ssl.keystore.location, '', needs a key store",
    "ssl.truststore.location, /nonexistent, ssl.truststore.location",
    "ssl.enabled.protocols, TLSv9, TLSv9",
    "ssl.client.auth, yes, expected required",
    "listener.name.controller.ssl.engine.factory.class, example.Factory, plug-ins",
    "principal.builder.class, example.Builder, plug-ins"
  })
  void refusesToStartWithAnUnusableSetting(String key, String value, String expectedMessage)
      throws Exception {
    Map<String, String> config = createConfig("JKS", issueCertificate("node", TestNode.HOST));
    config.put(key, value);
    assertThatThrownBy(() -> new TestNode(config))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining(PASSWORD);
  }

  @ParameterizedTest
  @CsvSource({
    "subject, has the subject",
    "address, lacks the subject alternative names",
    "issuer, does not accept the new certificate",
    "trust, does not accept this node"
  })
  void refusesStoresWithWhichPeersCouldNotConnect(String change, String expectedMessage)
      throws Exception {
    X509Bundle current = issueCertificate("node", TestNode.HOST);
    Map<String, String> config = createConfig("PEM", current);
    try (var node = new TestNode(config)) {
      Config nodeConfig = node.createConfig(config);
      var tls = new TlsContext(nodeConfig, "CONTROLLER", SecurityProtocol.SSL, true);
      tls.markAsNodeListener();
      Instant nextExpiry = expiry.plusSeconds(1);
      createConfig(
          "PEM",
          new CertificateBuilder()
              .subject(change.equals("subject") ? "CN=other" : "CN=node,O=Towline")
              .addSanIpAddress(change.equals("address") ? "127.0.0.2" : TestNode.HOST)
              .addSanDnsName("added.example")
              .notAfter(nextExpiry)
              .buildIssuedBy(change.equals("issuer") ? createAuthority() : authority));
      if (change.equals("trust")) {
        Files.writeString(directory.resolve("truststore"), createAuthority().getCertificatePEM());
      }

      assertThatThrownBy(() -> node.network.validate(nodeConfig))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining(expectedMessage);
      tls.reloadIfChanged(nodeConfig, /* isDynamic= */ false);
      assertThat(tls.findCertificateExpiry()).contains(expiry);
    }
  }

  @Test
  void startsWithDynamicStoresThatShareNothingWithThoseOfItsFile() throws Exception {
    X509Bundle nextAuthority = createAuthority();
    X509Bundle next =
        new CertificateBuilder()
            .subject("CN=new")
            .addSanIpAddress(TestNode.HOST)
            .notAfter(expiry.plusSeconds(1))
            .buildIssuedBy(nextAuthority);
    Map<String, String> dynamic = createConfig("inline", next);
    dynamic.put("ssl.truststore.certificates", nextAuthority.getCertificatePEM());
    try (var node =
        new TestNode(createConfig("inline", issueCertificate("old", TestNode.HOST))).start()) {
      node.network.reconfigure(node.createConfig(dynamic));

      while (node.network.getStatus().certificateExpiries().containsValue(expiry)) {
        Thread.sleep(10);
      }
      assertThat(TestNode.getPrincipal(node.createSender())).isEqualTo("User:CN=new");
    }
  }

  // journal/bugs/network/N-1150-regressions-of-provider-fixes.md
  @Test
  void takesItsFirstDynamicStoresAlsoAfterAFailedAttempt() throws Exception {
    Map<String, String> file = createConfig("inline", issueCertificate("old", TestNode.HOST));
    Instant nextExpiry = expiry.plusSeconds(1);
    Map<String, String> dynamic =
        createConfig(
            "inline",
            new CertificateBuilder()
                .subject("CN=new")
                .notAfter(nextExpiry)
                .buildIssuedBy(authority));
    var unresolved = new HashMap<>(dynamic);
    unresolved.put("ssl.keystore.key", "unresolved reference");
    try (var node = new TestNode(file)) {
      var tls = new TlsContext(node.createConfig(file), "CONTROLLER", SecurityProtocol.SSL, true);

      for (var values : List.of(unresolved, unresolved, dynamic)) {
        tls.reloadIfChanged(node.createConfig(values), /* isDynamic= */ true);
      }
      assertThat(tls.findCertificateExpiry()).contains(nextExpiry);

      tls.reloadIfChanged(node.createConfig(file), /* isDynamic= */ true);
      assertThat(tls.findCertificateExpiry()).contains(nextExpiry);
    }
  }

  @Test
  void checksAStoreWhoseFileAppearsAfterTheStart() throws Exception {
    Map<String, String> file = createConfig("inline", issueCertificate("node", TestNode.HOST));
    X509Bundle other =
        new CertificateBuilder()
            .subject("CN=other")
            .notAfter(expiry.plusSeconds(1))
            .buildIssuedBy(authority);
    Map<String, String> dynamic = createConfig("PEM", other);
    try (var node = new TestNode(file)) {
      var tls = new TlsContext(node.createConfig(file), "CONTROLLER", SecurityProtocol.SSL, true);
      Files.delete(Path.of(dynamic.get("ssl.keystore.location")));
      tls.reloadIfChanged(node.createConfig(dynamic), /* isDynamic= */ true);

      tls.reloadIfChanged(node.createConfig(createConfig("PEM", other)), /* isDynamic= */ true);

      assertThat(tls.findCertificateExpiry()).contains(expiry);
    }
  }

  @Test
  void answersCloseNotifyOnAnOpenTcpConnection() throws Exception {
    Map<String, String> config = createConfig("PEM", issueCertificate("node", TestNode.HOST));
    config.put("ssl.client.auth", "none");
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    try (var node = new TestNode(config).start();
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), node.port) {
              @Override
              public void shutdownOutput() {
                // A FIN would close the connection even if the server ignored close_notify.
              }
            }) {
      var tls =
          (SSLSocket)
              context.getSocketFactory().createSocket(socket, TestNode.HOST, node.port, false);
      tls.setSoTimeout(TestNode.TIMEOUT_MS);
      tls.startHandshake();

      tls.shutdownOutput();

      assertThat(tls.getInputStream().read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void handlesProducesWithoutAcknowledgmentAfterCloseNotify(String protocol) throws Exception {
    Map<String, String> config = createConfig("PEM", issueCertificate("node", TestNode.HOST));
    config.put("ssl.client.auth", "none");
    SSLContext context = SSLContext.getInstance(protocol);
    context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    try (var node = new TestNode(config)) {
      ClientCloseTest.checkRequestsAfterClose(
          node, context.getSocketFactory(), /* isReset= */ false);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"JKS", "PEM"})
  void keepsItsKeyStoreIfTheNewKeyDoesNotMatchItsCertificate(String format) throws Exception {
    X509Bundle current = issueCertificate("node", TestNode.HOST);
    Map<String, String> config = createConfig(format, current);
    try (var node = new TestNode(config)) {
      X509Bundle renewed = issueCertificate("node", TestNode.HOST);
      createConfig(
          format,
          X509Bundle.fromCertificatePath(
              renewed.getCertificatePath(), authority.getCertificate(), current.getKeyPair()));

      assertThatThrownBy(() -> node.network.validate(node.createConfig(config)))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("does not match the certificate");
    }
  }

  @Test
  void keepsItsTrustStoreIfTheNewOneHasNoReadableCertificate() throws Exception {
    X509Bundle identity = issueCertificate("node", TestNode.HOST);
    createConfig("PKCS12", identity);
    byte[] bundle = Files.readAllBytes(directory.resolve("keystore"));
    Map<String, String> config = createConfig("JKS", identity);
    config.remove("ssl.truststore.password");
    try (var node = new TestNode(config)) {
      Files.write(directory.resolve("truststore"), bundle);

      assertThatThrownBy(() -> node.network.validate(node.createConfig(config)))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("it has no certificate");
    }
  }

  private X509Bundle createAuthority() {
    try {
      return new CertificateBuilder()
          .subject("CN=authority")
          .setIsCertificateAuthority(true)
          .notAfter(expiry.plusSeconds(1000))
          .buildSelfSigned();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private X509Bundle issueCertificate(String name, String address) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name + ",O=Towline")
        .addSanIpAddress(address)
        .notAfter(expiry)
        .buildIssuedBy(authority);
  }

  private Map<String, String> createConfig(String format, X509Bundle identity) throws Exception {
    var config =
        new HashMap<>(
            Map.of(
                "listener.security.protocol.map", "CONTROLLER:SSL", "ssl.client.auth", "required"));
    if (format.equals("inline")) {
      // A properties file with continued lines yields the text without line breaks.
      config.putAll(
          Map.of(
              "ssl.keystore.key",
              identity.getPrivateKeyPEM().replaceAll("\\R", " "),
              "ssl.keystore.certificate.chain",
              identity.getCertificatePathPEM().replaceAll("\\R", ""),
              "ssl.truststore.certificates",
              authority.getCertificatePEM()));
      return config;
    }
    Path keyStore = directory.resolve("keystore");
    Path trustStore = directory.resolve("truststore");
    if (format.equals("PEM")) {
      Files.writeString(keyStore, identity.getPrivateKeyPEM() + identity.getCertificatePathPEM());
      Files.writeString(trustStore, authority.getCertificatePEM());
    } else {
      KeyStore store = KeyStore.getInstance(format);
      store.load(null, null);
      store.setCertificateEntry("authority", authority.getCertificate());
      writeStore(store, trustStore);
      store.setKeyEntry(
          "node",
          identity.getKeyPair().getPrivate(),
          PASSWORD.toCharArray(),
          identity.getCertificatePath());
      writeStore(store, keyStore);
      config.putAll(Map.of("ssl.keystore.password", PASSWORD, "ssl.truststore.password", PASSWORD));
    }
    config.putAll(
        Map.of(
            "ssl.keystore.type",
            format,
            "ssl.keystore.location",
            keyStore.toString(),
            "ssl.truststore.type",
            format,
            "ssl.truststore.location",
            trustStore.toString()));
    return config;
  }

  private static void writeStore(KeyStore store, Path path) throws Exception {
    try (OutputStream output = Files.newOutputStream(path)) {
      store.store(output, PASSWORD.toCharArray());
    }
  }
}
