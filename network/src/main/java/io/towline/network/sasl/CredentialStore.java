package io.towline.network.sasl;

import java.util.Optional;

/** The SCRAM credentials and delegation tokens of the cluster. Thread-safe; never blocks. */
public interface CredentialStore {
  CredentialStore EMPTY =
      new CredentialStore() {
        @Override
        public Optional<ScramKeys> findScramKeys(String userName, SaslMechanism mechanism) {
          return Optional.empty();
        }

        @Override
        public Optional<Token> findToken(String tokenId) {
          return Optional.empty();
        }
      };

  /** What a server keeps of a SCRAM password (RFC 5802). */
  record ScramKeys(byte[] salt, byte[] storedKey, byte[] serverKey, int iterations) {}

  /** A delegation token. Its SCRAM password is the base64 form of {@code hmac}. */
  record Token(String ownerName, byte[] hmac, long expiryTimeMs) {}

  /** Whether an absent credential does not exist, as opposed to not being replayed yet. */
  default boolean isLoaded() {
    return true;
  }

  Optional<ScramKeys> findScramKeys(String userName, SaslMechanism mechanism);

  Optional<Token> findToken(String tokenId);
}
