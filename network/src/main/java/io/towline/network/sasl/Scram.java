package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The functions and encodings of RFC 5802 for one hash algorithm. */
public record Scram(int hashBits) {
  public static final int MIN_ITERATIONS = 4096;
  public static final int MAX_ITERATIONS = 16_384;
  private static final int NONCE_BYTES = 18;
  private static final SecureRandom RANDOM = new SecureRandom();

  static String createNonce() {
    byte[] bytes = new byte[NONCE_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  static String encode(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  static byte[] decode(String text) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new SaslFailure("a SCRAM message has invalid base64: " + e.getMessage());
    }
  }

  /** Matches a whole message, or throws {@link SaslFailure}. */
  static Matcher parse(Pattern syntax, byte[] message, String messageName) {
    Matcher matcher = syntax.matcher(new String(message, UTF_8));
    if (!matcher.matches()) {
      throw new SaslFailure("the SCRAM %s message is malformed".formatted(messageName));
    }
    return matcher;
  }

  static byte[] xor(byte[] first, byte[] second) {
    if (first.length != second.length) {
      throw new SaslFailure(
          "the SCRAM proof has %d bytes, expected %d".formatted(first.length, second.length));
    }
    byte[] result = first.clone();
    for (int index = 0; index < result.length; index++) {
      result[index] ^= second[index];
    }
    return result;
  }

  public byte[] saltPassword(String password, byte[] salt, int iterations) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA" + hashBits)
          .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterations, hashBits))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks PBKDF2 with SHA-" + hashBits, e);
    }
  }

  /** Returns what a server stores instead of the password. */
  public CredentialStore.ScramKeys deriveKeys(byte[] saltedPassword, byte[] salt, int iterations) {
    return new CredentialStore.ScramKeys(
        salt, hash(getClientKey(saltedPassword)), getServerKey(saltedPassword), iterations);
  }

  byte[] getClientKey(byte[] saltedPassword) {
    return sign(saltedPassword, "Client Key");
  }

  byte[] getServerKey(byte[] saltedPassword) {
    return sign(saltedPassword, "Server Key");
  }

  byte[] sign(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA" + hashBits);
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks HMAC with SHA-" + hashBits, e);
    }
  }

  byte[] hash(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-" + hashBits).digest(bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks SHA-" + hashBits, e);
    }
  }
}
