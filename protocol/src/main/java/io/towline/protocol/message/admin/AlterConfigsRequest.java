package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces all overrides of resources. */
@Schema(api = ApiKey.ALTER_CONFIGS, maxVersion = 2, flexibleSince = 2)
public record AlterConfigsRequest(List<Resource> resources, boolean validateOnly)
    implements Request<AlterConfigsResponse> {
  /** A resource and its new overrides. */
  public record Resource(byte resourceType, String resourceName, List<Entry> configs)
      implements AlteredResource {}

  /** One override. */
  public record Entry(String name, @Nullable String value) {}
}
