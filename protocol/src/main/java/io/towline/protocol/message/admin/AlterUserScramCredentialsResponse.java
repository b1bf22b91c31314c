package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link AlterUserScramCredentialsRequest}. */
@Schema(api = ApiKey.ALTER_USER_SCRAM_CREDENTIALS, flexibleSince = 0)
public record AlterUserScramCredentialsResponse(int throttleTimeMs, List<Result> results)
    implements Response {
  /** The outcome for one user. */
  public record Result(String user, short errorCode, @Nullable String errorMessage) {}
}
