package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The answer to {@link ListConfigResourcesRequest}. */
@Schema(api = ApiKey.LIST_CONFIG_RESOURCES, maxVersion = 1, flexibleSince = 0)
public record ListConfigResourcesResponse(
    int throttleTimeMs, short errorCode, List<Resource> configResources) implements Response {
  /** One resource. */
  public record Resource(
      String resourceName, @Field(since = 1, defaultValue = "16") byte resourceType) {}
}
