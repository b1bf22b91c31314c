package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.protocol.metadata.DelegationTokenRecord;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import org.jspecify.annotations.Nullable;

/** SCRAM credentials, and delegation tokens by token id. */
public record Credentials(
    HashTrie<ScramKey, UserScramCredentialRecord> scram,
    HashTrie<String, DelegationTokenRecord> tokens) {
  /** A user name and a SCRAM mechanism code: 1 for SHA-256, 2 for SHA-512. */
  public record ScramKey(String userName, byte mechanism) {}

  static final Credentials EMPTY = new Credentials(HashTrie.createEmpty(), HashTrie.createEmpty());

  public @Nullable UserScramCredentialRecord getScramCredential(String userName, byte mechanism) {
    return scram.get(new ScramKey(userName, mechanism));
  }

  Credentials replay(UserScramCredentialRecord record) {
    return new Credentials(
        scram.with(new ScramKey(record.name(), record.mechanism()), record), tokens);
  }

  Credentials replay(RemoveUserScramCredentialRecord record) {
    var key = new ScramKey(record.name(), record.mechanism());
    if (!scram.containsKey(key)) {
      throw new ReplayException("SCRAM credential %s does not exist".formatted(key));
    }
    return new Credentials(scram.with(key, null), tokens);
  }

  Credentials replay(DelegationTokenRecord record) {
    return new Credentials(scram, tokens.with(record.tokenId(), record));
  }

  Credentials replay(RemoveDelegationTokenRecord record) {
    return new Credentials(scram, tokens.with(record.tokenId(), null));
  }
}
