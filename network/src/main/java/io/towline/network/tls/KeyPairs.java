package io.towline.network.tls;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;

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
    signature.initSign(privateKey);
    signature.update(publicKey.getEncoded());
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    signature.update(publicKey.getEncoded());
    return signature.verify(signed);
  }
}
