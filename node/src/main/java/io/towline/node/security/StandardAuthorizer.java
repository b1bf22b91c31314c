package io.towline.node.security;

import io.towline.config.Config;
import io.towline.metadata.Acls;
import io.towline.network.Authorizer;
import io.towline.protocol.Principal;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.acl.ResourceType;
import java.net.InetAddress;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides by the ACLs in the metadata log. Super users always pass, a matching denial overrides any
 * permission, and nobody else passes until the ACLs are loaded.
 */
final class StandardAuthorizer implements Authorizer {
  /** Appended to a prefix, it names a resource that no longer pattern covers. */
  private static final String UNLISTED_SUFFIX = "\0";

  private final Set<String> superUsers;
  private final boolean allowsUncoveredResources;
  private volatile @Nullable AclIndex index;

  StandardAuthorizer(Config config) {
    superUsers = config.get(SecuritySettings.SUPER_USERS);
    allowsUncoveredResources = config.get(SecuritySettings.ALLOW_IF_NO_ACL);
  }

  /** Replaces the ACLs atomically. One thread at a time calls it. */
  void setAcls(Acls acls) {
    index = Objects.requireNonNullElse(index, AclIndex.EMPTY).update(acls);
  }

  @Override
  public boolean canDecide(Principal principal) {
    return index != null || superUsers.contains(principal.toString());
  }

  @Override
  public boolean isAllowed(
      Principal principal,
      InetAddress address,
      AclOperation operation,
      ResourceType type,
      String name) {
    String principalText = principal.toString();
    if (superUsers.contains(principalText)) {
      return true;
    }
    AclIndex current = index;
    if (current == null) {
      return false;
    }
    List<AclRule> rules = current.findRules(type, name);
    boolean isAllowed = rules.isEmpty() && allowsUncoveredResources;
    for (AclRule rule : rules) {
      if (rule.appliesTo(principalText, address, operation)) {
        if (!rule.allows()) {
          return false;
        }
        isAllowed = true;
      }
    }
    return isAllowed;
  }

  @Override
  public boolean isAllowedOnAny(
      Principal principal, InetAddress address, AclOperation operation, ResourceType type) {
    if (isAllowed(principal, address, operation, type, UNLISTED_SUFFIX)) {
      return true;
    }
    String principalText = principal.toString();
    return Objects.requireNonNullElse(index, AclIndex.EMPTY)
        .streamRules(type)
        .filter(rule -> rule.allows() && rule.appliesTo(principalText, address, operation))
        .map(AclRule::getAcl)
        .map(acl ->
            acl.resourceName()
                + (acl.patternType() == PatternType.PREFIXED.code() ? UNLISTED_SUFFIX : ""))
        .anyMatch(name -> isAllowed(principal, address, operation, type, name));
  }
}
