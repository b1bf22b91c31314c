package io.towline.network.sasl;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The client's side of SCRAM (RFC 5802). It verifies that the server knows the password too. */
final class ScramClient implements SaslClientExchange {
  private static final String HEADER = "n,,";
  private static final Pattern SERVER_FIRST =
      Pattern.compile("r=(?<nonce>[^,]+),s=(?<salt>[^,]+),i=(?<iterations>\\d{1,9})(?:,.*)?");
  private static final Pattern SERVER_FINAL = Pattern.compile("v=(?<signature>[^,]+)(?:,.*)?");

  private final Scram scram;
  private final String password;
  private final String nonce = Scram.createNonce();
  private final String firstMessage;
  private byte @Nullable [] expectedSignature;

  ScramClient(ScramMechanism mechanism, String userName, String password, boolean isToken) {
    this.password = password;
    scram = mechanism.scram();
    firstMessage =
        "n=%s,r=%s%s"
            .formatted(
                userName.replace("=", "=3D").replace(",", "=2C"),
                nonce,
                isToken ? ",tokenauth=true" : "");
  }

  @Override
  public byte[] createFirstToken() {
    return (HEADER + firstMessage).getBytes(UTF_8);
  }

  @Override
  public Optional<byte[]> evaluate(byte[] challenge) {
    if (expectedSignature == null) {
      return Optional.of(createProof(Scram.parse(SERVER_FIRST, challenge, "server-first")));
    }
    byte[] signature =
        Scram.decode(Scram.parse(SERVER_FINAL, challenge, "server-final").group("signature"));
    if (!MessageDigest.isEqual(signature, expectedSignature)) {
      throw new SaslFailure("the server's SCRAM signature is wrong");
    }
    return Optional.empty();
  }

  private byte[] createProof(Matcher serverFirst) {
    int iterations = Integer.parseInt(serverFirst.group("iterations"));
    if (!serverFirst.group("nonce").startsWith(nonce)
        || iterations < Scram.MIN_ITERATIONS
        || iterations > Scram.MAX_ITERATIONS) {
      throw new SaslFailure(
          "the server changed the SCRAM nonce, or iterations=%d is out of range"
              .formatted(iterations));
    }
    byte[] salted =
        scram.saltPassword(password, Scram.decode(serverFirst.group("salt")), iterations);
    String withoutProof =
        "c=%s,r=%s".formatted(Scram.encode(HEADER.getBytes(UTF_8)), serverFirst.group("nonce"));
    String transcript = String.join(",", firstMessage, serverFirst.group(), withoutProof);
    expectedSignature = scram.sign(scram.getServerKey(salted), transcript);
    byte[] clientKey = scram.getClientKey(salted);
    byte[] proof = Scram.xor(clientKey, scram.sign(scram.hash(clientKey), transcript));
    return (withoutProof + ",p=" + Scram.encode(proof)).getBytes(UTF_8);
  }
}
