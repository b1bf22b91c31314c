package io.towline.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.config.Config;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Computes the HMAC that is a delegation token's password. It is never stored. */
public final class TokenSigner {
  private static final String ALGORITHM = "HmacSHA512";

  private final SecretKeySpec key;

  private TokenSigner(String secret) {
    key = new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM);
  }

  /** Returns the signer, or nothing if delegation tokens are disabled. */
  public static Optional<TokenSigner> fromConfig(Config config) {
    return config
        .find(SecuritySettings.TOKEN_SECRET_KEY)
        .filter(secret -> !secret.isEmpty())
        .map(TokenSigner::new);
  }

  public byte[] computeHmac(String tokenId) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return mac.doFinal(tokenId.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks " + ALGORITHM, e);
    }
  }
}
