package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Lists the ACLs that match a filter. Null and ANY match everything. */
@Schema(api = ApiKey.DESCRIBE_ACLS, minVersion = 1, maxVersion = 3, flexibleSince = 2)
public record DescribeAclsRequest(
    byte resourceTypeFilter,
    @Nullable String resourceNameFilter,
    @Field(defaultValue = "3") byte patternTypeFilter,
    @Nullable String principalFilter,
    @Nullable String hostFilter,
    byte operation,
    byte permissionType)
    implements Request<DescribeAclsResponse> {}
