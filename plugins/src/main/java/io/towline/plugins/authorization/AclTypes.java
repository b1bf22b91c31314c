package io.towline.plugins.authorization;

import io.towline.metadata.Acl;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.jspecify.annotations.Nullable;

/** Converts ACLs and their filters between the protocol's codes and Kafka's classes. */
final class AclTypes {
  private AclTypes() {}

  static StandardAcl toStandardAcl(Acl acl) {
    return StandardAcl.fromAclBinding(
        toBinding(
            acl.resourceType(),
            acl.resourceName(),
            acl.patternType(),
            acl.principal(),
            acl.host(),
            acl.operation(),
            acl.permissionType()));
  }

  static AclBinding toBinding(
      byte resourceType,
      String name,
      byte patternType,
      String principal,
      String host,
      byte operation,
      byte permission) {
    return new AclBinding(
        new ResourcePattern(
            ResourceType.fromCode(resourceType), name, PatternType.fromCode(patternType)),
        new AccessControlEntry(
            principal,
            host,
            AclOperation.fromCode(operation),
            AclPermissionType.fromCode(permission)));
  }

  static AclBindingFilter toFilter(
      byte resourceType,
      @Nullable String name,
      byte patternType,
      @Nullable String principal,
      @Nullable String host,
      byte operation,
      byte permission) {
    return new AclBindingFilter(
        new ResourcePatternFilter(
            ResourceType.fromCode(resourceType), name, PatternType.fromCode(patternType)),
        new AccessControlEntryFilter(
            principal,
            host,
            AclOperation.fromCode(operation),
            AclPermissionType.fromCode(permission)));
  }

  static CreateAclsRequest.Creation toCreation(AclBinding binding) {
    ResourcePattern pattern = binding.pattern();
    AccessControlEntry entry = binding.entry();
    return new CreateAclsRequest.Creation(
        pattern.resourceType().code(),
        pattern.name(),
        pattern.patternType().code(),
        entry.principal(),
        entry.host(),
        entry.operation().code(),
        entry.permissionType().code());
  }

  static DeleteAclsRequest.Filter toDeletion(AclBindingFilter filter) {
    ResourcePatternFilter pattern = filter.patternFilter();
    AccessControlEntryFilter entry = filter.entryFilter();
    return new DeleteAclsRequest.Filter(
        pattern.resourceType().code(),
        pattern.name(),
        pattern.patternType().code(),
        entry.principal(),
        entry.host(),
        entry.operation().code(),
        entry.permissionType().code());
  }
}
