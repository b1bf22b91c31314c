package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link DescribeUserScramCredentialsRequest}. */
@Schema(api = ApiKey.DESCRIBE_USER_SCRAM_CREDENTIALS, flexibleSince = 0)
public record DescribeUserScramCredentialsResponse(
    int throttleTimeMs, short errorCode, @Nullable String errorMessage, List<Result> results)
    implements Response {
  /** One user's credentials. */
  public record Result(
      String user,
      short errorCode,
      @Nullable String errorMessage,
      List<CredentialInfo> credentialInfos) {}

  /** The public part of one credential. */
  public record CredentialInfo(byte mechanism, int iterations) {}
}
