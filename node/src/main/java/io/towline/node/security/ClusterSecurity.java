package io.towline.node.security;

import io.towline.config.Config;
import io.towline.metadata.Credentials;
import io.towline.metadata.MetadataImage;
import io.towline.network.Authorizer;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslMechanisms;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.metadata.DelegationTokenRecord;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A node's authorizer and credential store. Both follow the committed metadata, once this is added
 * to the publisher as its first listener.
 */
public final class ClusterSecurity implements MetadataListener, CredentialStore {
  private static final byte SHA_256_CODE = 1;
  private static final byte SHA_512_CODE = 2;

  private final @Nullable StandardAuthorizer authorizer;
  private final Optional<TokenSigner> tokenSigner;
  private volatile Credentials credentials = MetadataImage.EMPTY.credentials();
  private volatile boolean isLoaded;

  public ClusterSecurity(Config config) {
    authorizer =
        config.get(SecuritySettings.AUTHORIZER_CLASS).equals(SecuritySettings.STANDARD_AUTHORIZER)
            ? new StandardAuthorizer(config)
            : null;
    tokenSigner = TokenSigner.fromConfig(config);
  }

  /**
   * Returns the built-in authorizer, which is disabled unless {@code authorizer.class.name} selects
   * it.
   */
  public Authorizer getAuthorizer() {
    return authorizer == null ? Authorizer.DISABLED : authorizer;
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    // An earlier state may have a password or a permission that was revoked since.
    if (!update.isCaughtUp()) {
      return;
    }
    credentials = update.image().credentials();
    if (authorizer != null) {
      authorizer.setAcls(update.image().acls());
    }
    isLoaded = true;
  }

  @Override
  public boolean isLoaded() {
    return isLoaded;
  }

  @Override
  public Optional<ScramKeys> findScramKeys(String userName, SaslMechanism mechanism) {
    return Optional.ofNullable(
            credentials.getScramCredential(
                userName,
                mechanism.equals(SaslMechanisms.SCRAM_SHA_256) ? SHA_256_CODE : SHA_512_CODE))
        .map(record ->
            new ScramKeys(
                record.salt(), record.storedKey(), record.serverKey(), record.iterations()));
  }

  @Override
  public Optional<Token> findToken(String tokenId) {
    DelegationTokenRecord record = credentials.tokens().get(tokenId);
    return record == null
        ? Optional.empty()
        : tokenSigner.map(signer ->
            new Token(
                record.owner().substring(record.owner().indexOf(':') + 1),
                signer.computeHmac(tokenId),
                record.expirationTimestamp()));
  }
}
