package io.towline.node.security;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import io.towline.metadata.Acl;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PermissionType;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Predicate;

/** One ACL, prepared for matching against requests. */
final class AclRule {
  static final String WILDCARD = "*";
  private static final String ANY_PRINCIPAL = "User:*";

  private final Acl acl;
  private final AclOperation operation;
  private final Predicate<InetAddress> hostMatcher;

  AclRule(Acl acl) {
    this.acl = acl;
    operation = AclOperation.fromCode(acl.operation());
    hostMatcher = createHostMatcher(acl.host());
  }

  Acl getAcl() {
    return acl;
  }

  boolean allows() {
    return acl.permissionType() == PermissionType.ALLOW.code();
  }

  /** Whether this rule decides {@code requested}, for a resource that it covers. */
  boolean appliesTo(String principal, InetAddress address, AclOperation requested) {
    return (operation == AclOperation.ALL
            || operation == requested
            || (allows() && implies(requested)))
        && (acl.principal().equals(principal) || acl.principal().equals(ANY_PRINCIPAL))
        && hostMatcher.test(address);
  }

  private boolean implies(AclOperation requested) {
    return switch (operation) {
      case READ, WRITE, DELETE, ALTER -> requested == AclOperation.DESCRIBE;
      case ALTER_CONFIGS -> requested == AclOperation.DESCRIBE_CONFIGS;
      default -> false;
    };
  }

  private static Predicate<InetAddress> createHostMatcher(String host) {
    if (host.equals(WILDCARD)) {
      return _ -> true;
    }
    int slash = host.indexOf('/');
    InetAddress network =
        slash < 0 ? null : NetUtil.createInetAddressFromIpAddressString(host.substring(0, slash));
    if (network == null) {
      return address -> address.getHostAddress().equals(host);
    }
    try {
      var subnet =
          new IpSubnetFilterRule(
              network, Integer.parseInt(host.substring(slash + 1)), IpFilterRuleType.ACCEPT);
      return address ->
          address.getClass() == network.getClass()
              && subnet.matches(new InetSocketAddress(address, 0));
    } catch (IllegalArgumentException _) {
      return _ -> false; // A malformed range in the log covers no address.
    }
  }
}
