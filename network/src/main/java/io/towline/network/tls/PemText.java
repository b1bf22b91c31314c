package io.towline.network.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** Decodes the certificates and the private key of PEM text. */
final class PemText {
  /**
   * A label, optional header lines and a body. White space is optional everywhere, because a
   * properties file joins continued lines. A block whose lines are commented out does not match.
   */
  private static final Pattern BLOCK =
      Pattern.compile(
          "-BEGIN([A-Z0-9\\s]*+)-++(?:\\s*+\\w[\\w-]*+:[^\\r\\n]*+)*+([A-Za-z0-9+/=\\s]*+)-++END");

  private final String text;

  PemText(String text) {
    this.text = text;
  }

  /** The text between the blocks may have any encoding. */
  static PemText readFile(String location) throws IOException {
    return new PemText(Files.readString(Path.of(location), ISO_8859_1));
  }

  /** Returns at least one certificate, in the order of the text. */
  List<X509Certificate> parseCertificates() throws GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    var certificates = new ArrayList<X509Certificate>();
    for (byte[] body : decodeBlocks("CERTIFICATE")) {
      certificates.add(
          (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(body)));
    }
    return certificates;
  }

  /** Returns the first key, a PKCS#8 key of {@code algorithm} that may be encrypted. */
  PrivateKey parsePrivateKey(String algorithm, char[] password) throws GeneralSecurityException {
    return KeyFactory.getInstance(algorithm)
        .generatePrivate(decryptKey(decodeBlocks("PRIVATE KEY").getFirst(), password));
  }

  private static PKCS8EncodedKeySpec decryptKey(byte[] body, char[] password)
      throws GeneralSecurityException {
    EncryptedPrivateKeyInfo encrypted;
    try {
      encrypted = new EncryptedPrivateKeyInfo(body);
    } catch (IOException _) {
      // The key is not encrypted, or the key factory reports its defect.
      return new PKCS8EncodedKeySpec(body);
    }
    return encrypted.getKeySpec(
        SecretKeyFactory.getInstance(encrypted.getAlgName())
            .generateSecret(new PBEKeySpec(password)));
  }

  private List<byte[]> decodeBlocks(String labelSuffix) throws GeneralSecurityException {
    List<byte[]> bodies =
        BLOCK
            .matcher(text)
            .results()
            .filter(block -> block.group(1).strip().replaceAll("\\s+", " ").endsWith(labelSuffix))
            .map(block -> Base64.getMimeDecoder().decode(block.group(2)))
            .toList();
    if (bodies.isEmpty()) {
      throw new GeneralSecurityException("the PEM text has no valid block " + labelSuffix);
    }
    return bodies;
  }
}
