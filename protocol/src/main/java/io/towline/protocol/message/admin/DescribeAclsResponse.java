package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link DescribeAclsRequest}. */
@Schema(api = ApiKey.DESCRIBE_ACLS, minVersion = 1, maxVersion = 3, flexibleSince = 2)
public record DescribeAclsResponse(
    int throttleTimeMs, short errorCode, @Nullable String errorMessage, List<Resource> resources)
    implements Response {
  /** A resource pattern and its entries. */
  public record Resource(
      byte resourceType,
      String resourceName,
      @Field(defaultValue = "3") byte patternType,
      List<Entry> acls) {}

  /** One entry. */
  public record Entry(String principal, String host, byte operation, byte permissionType) {}
}
