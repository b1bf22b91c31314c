package io.towline.testkit;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One self-signed certificate for loopback, which every party presents and trusts. */
public record SelfSignedKeyStore(Path directory) {
  private static final String PASSWORD = "test-password";

  /** Writes the file into {@link #directory}. */
  public void generateFile() {
    var keytool =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    keytool.command().addAll(List.of("-keystore", getFile().toString(), "-storepass", PASSWORD));
    keytool.command().addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=node"));
    keytool.command().addAll(List.of("-ext", "SAN=ip:" + PortBlock.HOST + ",dns:localhost"));
    // So that a test can issue further certificates with this key.
    keytool.command().addAll(List.of("-ext", "BasicConstraints=ca:true"));
    ChildProcess.run(keytool, directory).requireSuccess();
  }

  public KeyStore loadFile() throws IOException, GeneralSecurityException {
    return KeyStore.getInstance(getFile().toFile(), PASSWORD.toCharArray());
  }

  /** Returns the settings that make the file the key store and trust store of a node or client. */
  public Map<String, String> buildProperties() {
    var properties = new HashMap<String, String>();
    for (String prefix : List.of("ssl.keystore.", "ssl.truststore.")) {
      properties.put(prefix + "type", "PKCS12");
      properties.put(prefix + "location", getFile().toString());
      properties.put(prefix + "password", PASSWORD);
    }
    return properties;
  }

  private Path getFile() {
    return directory.resolve("keystore.p12");
  }
}
