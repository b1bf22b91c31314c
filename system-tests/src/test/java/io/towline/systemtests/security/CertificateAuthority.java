package io.towline.systemtests.security;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.PortBlock;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;

/** Issues certificates for loopback with the key of a self-signed store, which all nodes trust. */
final class CertificateAuthority {
  private final Path issuerFile;
  private final String password;

  /** Takes the issuer's key from the key store that {@code properties} name. */
  CertificateAuthority(Map<String, String> properties) {
    issuerFile = Path.of(properties.get("ssl.keystore.location"));
    password = properties.get("ssl.keystore.password");
  }

  /** Writes a key store whose certificate is valid for 2 days, from {@code ageDays} ago. */
  Path issueKeyStore(Path file, int ageDays) throws IOException, GeneralSecurityException {
    Files.copy(issuerFile, file);
    var keytool =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    List<String> command = keytool.command();
    command.addAll(List.of("-keystore", file.toString(), "-storepass", password));
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=issued"));
    command.addAll(List.of("-alias", "issued", "-signer", "mykey"));
    command.addAll(List.of("-startdate", "-" + ageDays + "d", "-validity", "2"));
    command.addAll(List.of("-ext", "SAN=ip:" + PortBlock.HOST + ",dns:localhost"));
    ChildProcess.run(keytool, file.getParent()).requireSuccess();
    KeyStore store = KeyStore.getInstance(file.toFile(), password.toCharArray());
    store.deleteEntry("mykey");
    try (OutputStream output = Files.newOutputStream(file)) {
      store.store(output, password.toCharArray());
    }
    return file;
  }
}
