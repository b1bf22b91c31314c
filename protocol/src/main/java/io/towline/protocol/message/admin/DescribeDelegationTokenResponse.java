package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The answer to {@link DescribeDelegationTokenRequest}. */
@Schema(api = ApiKey.DESCRIBE_DELEGATION_TOKEN, minVersion = 1, maxVersion = 3, flexibleSince = 2)
public record DescribeDelegationTokenResponse(
    short errorCode, List<Token> tokens, int throttleTimeMs) implements Response {
  /** One token. */
  public record Token(
      String principalType,
      String principalName,
      @Field(since = 3) String tokenRequesterPrincipalType,
      @Field(since = 3) String tokenRequesterPrincipalName,
      long issueTimestamp,
      long expiryTimestamp,
      long maxTimestamp,
      String tokenId,
      byte[] hmac,
      List<TokenPrincipal> renewers) {}
}
