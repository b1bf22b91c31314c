package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Broker;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenerProbeTest {
  @Test
  void routerThatOnlyAcceptsConnectionsIsNoListeningBroker() throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    try (var router = new ServerSocket(0, 50, address)) {
      List<RegisteredEndpoint> endpoints =
          Arrays.stream(SecurityProtocol.values())
              .map(protocol ->
                  new RegisteredEndpoint(
                      protocol.name(),
                      address.getHostAddress(),
                      router.getLocalPort(),
                      protocol.id()))
              .toList();

      assertThat(ListenerProbe.listListeningIds(List.of(createBroker(endpoints)), (_, _) -> true))
          .isEmpty();
    }
  }

  /** A server that does not respond is a proxy that terminates TLS, and whose broker is down. */
  @ParameterizedTest
  @CsvSource({"false, false, 0", "true, false, 1", "false, true, 0", "true, true, 1"})
  void tlsServerCountsOnlyIfItResponds(
      boolean isResponding, boolean needsCertificate, int expectedCount, @TempDir Path directory)
      throws Exception {
    assertThat(probeTlsServer(isResponding, needsCertificate, directory)).hasSize(expectedCount);
  }

  private static Set<Integer> probeTlsServer(
      boolean isResponding, boolean needsCertificate, Path directory) throws Exception {
    InetAddress address = InetAddress.getLoopbackAddress();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        var server =
            (SSLServerSocket)
                createTlsContext(directory)
                    .getServerSocketFactory()
                    .createServerSocket(0, 50, address)) {
      server.setNeedClientAuth(needsCertificate);
      var _ =
          executor.submit(() -> {
            try (Socket socket = server.accept()) {
              if (socket.getInputStream().read() >= 0 && isResponding) {
                socket.getOutputStream().write(0);
                return socket.getInputStream().readAllBytes();
              }
              return new byte[0];
            }
          });
      var endpoint =
          new RegisteredEndpoint(
              "SSL", address.getHostAddress(), server.getLocalPort(), SecurityProtocol.SSL.id());

      return ListenerProbe.listListeningIds(
          List.of(createBroker(List.of(endpoint))), (_, _) -> needsCertificate && isResponding);
    }
  }

  private static SSLContext createTlsContext(Path directory) throws Exception {
    String password = "test-password";
    Path file = directory.resolve("keystore.p12");
    var keytool =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    keytool.command().addAll(List.of("-keystore", file.toString(), "-storepass", password));
    keytool.command().addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=node"));
    assertThat(keytool.start().waitFor()).isZero();
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(file.toFile(), password.toCharArray()), password.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }

  private static Broker createBroker(List<RegisteredEndpoint> endpoints) {
    return new Broker(
        1, 0, Uuid.ZERO, endpoints, List.of(), null, false, false, false, List.of(), null, 0);
  }
}
