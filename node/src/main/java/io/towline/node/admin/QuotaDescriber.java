package io.towline.node.admin;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.QuotaEntity;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.DescribeClientQuotasRequest;
import io.towline.protocol.message.admin.DescribeClientQuotasRequest.Component;
import io.towline.protocol.message.admin.DescribeClientQuotasResponse;
import io.towline.protocol.message.admin.DescribeClientQuotasResponse.Entry;
import io.towline.protocol.message.admin.DescribeClientQuotasResponse.Value;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Answers DescribeClientQuotas. */
final class QuotaDescriber {
  private QuotaDescriber() {}

  static DescribeClientQuotasResponse describe(
      DescribeClientQuotasRequest request, Caller caller, MetadataImage image) {
    try {
      if (!caller.authorizeCluster(AclOperation.DESCRIBE_CONFIGS)) {
        throw new ApiException(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
      }
      validate(request.components());
    } catch (ApiException e) {
      return new DescribeClientQuotasResponse(0, e.error().code(), e.getMessage(), null);
    }
    List<Entry> entries = new ArrayList<>();
    image
        .quotas()
        .forEach((entity, values) -> {
          if (matches(request, entity)) {
            entries.add(
                new Entry(
                    entity.parts(),
                    values.entrySet().stream()
                        .map(value -> new Value(value.getKey(), value.getValue()))
                        .toList()));
          }
        });
    return new DescribeClientQuotasResponse(0, ErrorCode.NONE.code(), "", entries);
  }

  private static void validate(List<Component> components) {
    Set<String> types = new HashSet<>();
    for (Component component : components) {
      if (component.entityType().isEmpty() || !types.add(component.entityType())) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST, "The filter has an empty or repeated entity type.");
      }
      if (!QuotaEntity.TYPES.contains(component.entityType())) {
        throw new ApiException(
            ErrorCode.UNSUPPORTED_VERSION, "An entity type must be one of " + QuotaEntity.TYPES);
      }
      boolean isExact = component.matchType() == DescribeClientQuotasRequest.MATCH_EXACT;
      if (component.matchType() < 0
          || component.matchType() > DescribeClientQuotasRequest.MATCH_ANY
          || isExact != (component.match() != null)) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST, "matchType must be 0 with a name, or 1 or 2 without one.");
      }
    }
    if (types.contains(QuotaEntity.IP) && types.size() > 1) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "The entity type ip cannot be combined with another.");
    }
  }

  private static boolean matches(DescribeClientQuotasRequest request, QuotaEntity entity) {
    return (!request.strict() || entity.parts().size() == request.components().size())
        && request.components().stream()
            .allMatch(
                component -> entity.parts().stream().anyMatch(part -> matches(component, part)));
  }

  private static boolean matches(Component component, QuotaEntityPart part) {
    return part.entityType().equals(component.entityType())
        && (component.matchType() == DescribeClientQuotasRequest.MATCH_ANY
            || Objects.equals(part.entityName(), component.match()));
  }
}
