package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Lists config resources. Version 0 lists client metrics subscriptions. */
@Schema(api = ApiKey.LIST_CONFIG_RESOURCES, maxVersion = 1, flexibleSince = 0)
public record ListConfigResourcesRequest(@Field(since = 1) List<Byte> resourceTypes)
    implements Request<ListConfigResourcesResponse> {}
