package io.towline.node.security;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import io.towline.metadata.Acl;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PermissionType;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One ACL, prepared for matching against requests. */
final class AclRule {
  static final String WILDCARD = "*";
  private static final String ANY_PRINCIPAL = "User:*";

  /** The bits that precede the IPv4 address in an IPv4-mapped IPv6 address. */
  private static final int MAPPED_PREFIX_LENGTH = 96;

  private static final Pattern HOST = Pattern.compile("([^/]+)(?:/(\\d{1,3}))?");

  private final Acl acl;
  private final AclOperation operation;
  private final Predicate<InetAddress> hostMatcher;

  AclRule(Acl acl) {
    this.acl = acl;
    operation = AclOperation.fromCode(acl.operation());
    hostMatcher = createHostMatcher(allows() ? acl.host() : normalizeHost(acl.host()));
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

  /**
   * Returns {@code host} in the notation of a client's address. Only denials use it: a stored
   * permission that has never matched must not start to grant access.
   */
  private static String normalizeHost(String host) {
    Matcher matcher = HOST.matcher(host);
    InetAddress address =
        matcher.matches() ? NetUtil.createInetAddressFromIpAddressString(matcher.group(1)) : null;
    if (address == null) {
      return host;
    }
    if (matcher.group(2) == null) {
      return address.getHostAddress();
    }
    int prefixLength = Integer.parseInt(matcher.group(2));
    return address instanceof Inet4Address
            && host.contains(":")
            && prefixLength >= MAPPED_PREFIX_LENGTH
        ? address.getHostAddress() + "/" + (prefixLength - MAPPED_PREFIX_LENGTH)
        : host;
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
