package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import java.util.stream.Stream;

/** Sets and removes SCRAM credentials. */
@Schema(api = ApiKey.ALTER_USER_SCRAM_CREDENTIALS, flexibleSince = 0)
public record AlterUserScramCredentialsRequest(List<Deletion> deletions, List<Upsertion> upsertions)
    implements Request<AlterUserScramCredentialsResponse> {
  /** A credential to remove. */
  public record Deletion(String name, byte mechanism) {}

  /** A credential to set. */
  public record Upsertion(
      String name, byte mechanism, int iterations, byte[] salt, byte[] saltedPassword) {}

  /** Returns each user once, in the order of the response. */
  public List<String> listUserNames() {
    return Stream.concat(
            deletions.stream().map(Deletion::name), upsertions.stream().map(Upsertion::name))
        .distinct()
        .toList();
  }
}
