package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists SCRAM credentials. Null or empty {@code users} selects all. */
@Schema(api = ApiKey.DESCRIBE_USER_SCRAM_CREDENTIALS, flexibleSince = 0)
public record DescribeUserScramCredentialsRequest(@Nullable List<User> users)
    implements Request<DescribeUserScramCredentialsResponse> {
  /** One user. */
  public record User(String name) {}
}
