package io.towline.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLSocketFactory;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/** The TLS context and PLAIN credentials of a stock client's {@code SASL_SSL} settings. */
public final class WireCredentials {
  private final SSLSocketFactory socketFactory;
  private final String user;
  private final String password;

  private WireCredentials(Map<String, String> securityProperties) {
    var definition = AdminClientConfig.configDef();
    Map<String, Object> settings = definition.parse(securityProperties);
    try (var engineFactory = new DefaultSslEngineFactory()) {
      engineFactory.configure(settings);
      socketFactory = engineFactory.sslContext().getSocketFactory();
    }
    Map<String, ?> login =
        JaasContext.loadClientContext(settings).configurationEntries().getFirst().getOptions();
    user = String.valueOf(login.get("username"));
    password = String.valueOf(login.get("password"));
  }

  /** Returns the credentials, or nothing if {@code securityProperties} is empty. */
  public static Optional<WireCredentials> load(Map<String, String> securityProperties) {
    return securityProperties.isEmpty()
        ? Optional.empty()
        : Optional.of(new WireCredentials(securityProperties));
  }

  /** Layers TLS over a connected socket. */
  Socket wrapSocket(Socket socket, InetSocketAddress address) throws IOException {
    return socketFactory.createSocket(socket, address.getHostString(), address.getPort(), true);
  }

  byte[] encodePlainMessage() {
    return ("\0" + user + "\0" + password).getBytes(UTF_8);
  }
}
