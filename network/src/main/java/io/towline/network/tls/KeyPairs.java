package io.towline.network.tls;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import org.jspecify.annotations.Nullable;

/** Checks that a private key belongs to a certificate, which no key store does. */
final class KeyPairs {
  private KeyPairs() {}

  /** Throws unless {@code certificate} has the public key of {@code key}. */
  static void requireMatch(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    if (!isPair(key, certificate.getPublicKey())) {
      throw new GeneralSecurityException(
          "the private key does not match the certificate of "
              + certificate.getSubjectX500Principal());
    }
  }

  static PrivateKey parsePemKey(InputStream pem, @Nullable String password)
      throws IOException, GeneralSecurityException {
    return PemParser.parseKey(pem, password);
  }

  private static boolean isPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    if (privateKey instanceof RSAKey privateRsa) {
      return publicKey instanceof RSAKey publicRsa
          && publicRsa.getModulus().equals(privateRsa.getModulus());
    }
    String algorithm = publicKey.getAlgorithm();
    var signature =
        Signature.getInstance(
            switch (algorithm) {
              case "EC" -> "SHA256withECDSA";
              case "DSA", "RSA" -> "SHA256with" + algorithm;
              default -> algorithm;
            });
    // The JDK's signatures refuse the key object of another provider.
    signature.initSign(
        KeyFactory.getInstance(algorithm)
            .generatePrivate(new PKCS8EncodedKeySpec(privateKey.getEncoded())));
    signature.update(publicKey.getEncoded());
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    signature.update(publicKey.getEncoded());
    return signature.verify(signed);
  }

  /** Netty offers its parser only to subclasses. */
  private abstract static class PemParser extends SslContext {
    static PrivateKey parseKey(InputStream pem, @Nullable String password)
        throws IOException, GeneralSecurityException {
      return toPrivateKey(pem, password);
    }
  }
}
