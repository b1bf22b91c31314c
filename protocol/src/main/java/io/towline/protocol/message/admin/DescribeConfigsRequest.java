package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the effective configs of resources. */
@Schema(api = ApiKey.DESCRIBE_CONFIGS, minVersion = 1, maxVersion = 4, flexibleSince = 4)
public record DescribeConfigsRequest(
    List<Resource> resources,
    boolean includeSynonyms,
    @Field(since = 3) boolean includeDocumentation)
    implements Request<DescribeConfigsResponse> {
  /** A resource. Null or empty {@code configurationKeys} selects all keys. */
  public record Resource(
      byte resourceType, String resourceName, @Nullable List<String> configurationKeys) {}
}
