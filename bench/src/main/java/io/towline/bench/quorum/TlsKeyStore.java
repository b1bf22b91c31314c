package io.towline.bench.quorum;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.net.ssl.TrustManagerFactory;

/** One self-signed certificate for 127.0.0.1, which every node presents and trusts. */
record TlsKeyStore(Path file) {
  private static final String PASSWORD = "quorum-load";

  /** Generates the file, and returns a client context that trusts it. */
  SslContext generate() throws IOException {
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=quorum-load",
                "-ext",
                "SAN=ip:127.0.0.1",
                "-storepass",
                PASSWORD,
                "-keystore",
                file.toString())
            .inheritIO()
            .start();
    if (keytool.onExit().join().exitValue() != 0) {
      throw new IOException("keytool could not write " + file);
    }
    try {
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray()));
      // BoringSSL decrypts several times faster than the JDK's provider.
      return SslContextBuilder.forClient()
          .sslProvider(SslProvider.OPENSSL)
          .endpointIdentificationAlgorithm(null)
          .trustManager(trust)
          .build();
    } catch (GeneralSecurityException e) {
      throw new IOException("Cannot load " + file, e);
    }
  }

  Map<String, String> getServerProperties() {
    var properties = new TreeMap<String, String>();
    for (String store : List.of("ssl.keystore.", "ssl.truststore.")) {
      properties.put(store + "type", "PKCS12");
      properties.put(store + "location", file.toString());
      properties.put(store + "password", PASSWORD);
    }
    return properties;
  }
}
