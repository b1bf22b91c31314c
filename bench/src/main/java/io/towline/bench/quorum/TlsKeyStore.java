package io.towline.bench.quorum;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** One self-signed certificate for 127.0.0.1, which every node presents and trusts. */
record TlsKeyStore(Path file) {
  private static final String PASSWORD = "quorum-load";

  /** Generates the file, and returns a client context that trusts it. */
  SSLContext generate() throws IOException {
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
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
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
