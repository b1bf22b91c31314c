package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Sets and removes SCRAM credentials. */
@Schema(api = ApiKey.ALTER_USER_SCRAM_CREDENTIALS, flexibleSince = 0)
public record AlterUserScramCredentialsRequest(List<Deletion> deletions, List<Upsertion> upsertions)
    implements Request<AlterUserScramCredentialsResponse> {
  /** A credential to remove. */
  public record Deletion(String name, byte mechanism) {}

  /** A credential to set. */
  public record Upsertion(
      String name, byte mechanism, int iterations, byte[] salt, byte[] saltedPassword) {}
}
