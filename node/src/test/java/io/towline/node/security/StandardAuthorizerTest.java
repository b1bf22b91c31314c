package io.towline.node.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.network.Authorizer;
import io.towline.protocol.Principal;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.acl.PermissionType;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StandardAuthorizerTest {
  private static final InetAddress ADDRESS = InetAddress.ofLiteral("192.0.2.7");
  private static final Principal ALICE = new Principal("User", "alice", false);

  private final MetadataImageBuilder metadata = MetadataImage.EMPTY.toBuilder();
  private StandardAuthorizer authorizer = createAuthorizer(false);
  private int nextId = 1000;

  @Test
  void admitsOnlySuperUsersUntilTheAclsAreLoaded() { // KAFKA-13649
    authorizer = createAuthorizer(true);
    assertThat(isAllowed(AclOperation.READ, "orders")).isFalse();
    assertThat(
            authorizer.isAllowed(
                new Principal("User", "CN=node,O=x", false),
                ADDRESS,
                AclOperation.CLUSTER_ACTION,
                ResourceType.CLUSTER,
                Authorizer.CLUSTER_NAME))
        .isTrue();
    authorizer.setAcls(metadata.acls());
    assertThat(isAllowed(AclOperation.READ, "orders")).isTrue();
  }

  @Test
  void appliesEveryPrefixAndLetsADenialWin() { // KAFKA-14265
    addAcl(PermissionType.ALLOW, AclOperation.READ, PatternType.PREFIXED, "o", "User:alice", "*");
    addAcl(PermissionType.ALLOW, AclOperation.WRITE, PatternType.PREFIXED, "ord", "User:*", "*");
    Uuid denial =
        addAcl(
            PermissionType.DENY,
            AclOperation.ALL,
            PatternType.LITERAL,
            "orders-secret",
            "User:alice",
            "*");
    assertThat(
            List.of(
                isAllowed(AclOperation.READ, "orders"),
                isAllowed(AclOperation.WRITE, "orders"),
                isAllowed(AclOperation.WRITE, "other"),
                isAllowed(AclOperation.READ, "orders-secret")))
        .containsExactly(true, true, false, false);
    metadata.apply(new RemoveAccessControlEntryRecord(denial));
    authorizer.setAcls(metadata.acls());
    assertThat(isAllowed(AclOperation.READ, "orders-secret")).isTrue();
  }

  @Test
  void derivesDescribeFromPermissionsButNotFromDenials() {
    addAcl(PermissionType.ALLOW, AclOperation.WRITE, PatternType.LITERAL, "*", "User:alice", "*");
    addAcl(
        PermissionType.DENY, AclOperation.READ, PatternType.LITERAL, "orders", "User:alice", "*");
    assertThat(isAllowed(AclOperation.DESCRIBE, "orders")).isTrue();
    assertThat(isAllowed(AclOperation.DESCRIBE_CONFIGS, "orders")).isFalse();
  }

  @Test
  void allowsEveryoneOnlyOnResourcesThatNoAclCovers() {
    authorizer = createAuthorizer(true);
    addAcl(PermissionType.ALLOW, AclOperation.READ, PatternType.LITERAL, "orders", "User:bob", "*");
    assertThat(isAllowed(AclOperation.WRITE, "orders")).isFalse();
    assertThat(isAllowed(AclOperation.WRITE, "other")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "192.0.2.7, true",
    "192.0.2.70, false",
    "192.0.2.0/29, true",
    "192.0.2.8/29, false",
    "0.0.0.0/0, true",
    "::/0, false",
    "192.0.2.0/99, false"
  })
  void matchesHostsAndRanges(String host, boolean expected) {
    addAcl(
        PermissionType.ALLOW, AclOperation.READ, PatternType.LITERAL, "orders", "User:alice", host);
    assertThat(isAllowed(AclOperation.READ, "orders")).isEqualTo(expected);
  }

  @Test
  void findsAnyWritableTopicUnlessDenialsCoverThemAll() {
    addAcl(
        PermissionType.ALLOW,
        AclOperation.WRITE,
        PatternType.PREFIXED,
        "orders",
        "User:alice",
        "*");
    addAcl(
        PermissionType.DENY, AclOperation.WRITE, PatternType.LITERAL, "orders", "User:alice", "*");
    assertThat(authorizer.isAllowedOnAny(ALICE, ADDRESS, AclOperation.WRITE, ResourceType.TOPIC))
        .isTrue();
    addAcl(PermissionType.DENY, AclOperation.WRITE, PatternType.PREFIXED, "ord", "User:alice", "*");
    assertThat(authorizer.isAllowedOnAny(ALICE, ADDRESS, AclOperation.WRITE, ResourceType.TOPIC))
        .isFalse();
  }

  private static StandardAuthorizer createAuthorizer(boolean allowsUncovered) {
    return new StandardAuthorizer(
        new Config(
            "test",
            Map.of(
                "super.users",
                "User:admin; User:CN=node,O=x",
                "allow.everyone.if.no.acl.found",
                Boolean.toString(allowsUncovered))));
  }

  private Uuid addAcl(
      PermissionType permission,
      AclOperation operation,
      PatternType pattern,
      String name,
      String principal,
      String host) {
    var id = new Uuid(1, nextId++);
    metadata.apply(
        new AccessControlEntryRecord(
            id,
            ResourceType.TOPIC.code(),
            name,
            pattern.code(),
            principal,
            host,
            operation.code(),
            permission.code()));
    authorizer.setAcls(metadata.acls());
    return id;
  }

  private boolean isAllowed(AclOperation operation, String topicName) {
    return authorizer.isAllowed(ALICE, ADDRESS, operation, ResourceType.TOPIC, topicName);
  }

  // journal/bugs/network/N-425-ipv4-mapped-acl-host.md
  @ParameterizedTest
  @CsvSource({
    "::ffff:192.0.2.0/120, false",
    "::ffff:192.0.2.7, false",
    "::ffff:192.0.3.0/120, true"
  })
  void appliesAStoredDenialInMappedNotationButNoSuchPermission(String host, boolean isAllowed) {
    addAcl(PermissionType.ALLOW, AclOperation.WRITE, PatternType.LITERAL, "a", "User:alice", host);
    addAcl(PermissionType.ALLOW, AclOperation.READ, PatternType.LITERAL, "a", "User:alice", "*");
    addAcl(PermissionType.DENY, AclOperation.READ, PatternType.LITERAL, "a", "User:alice", host);

    assertThat(isAllowed(AclOperation.READ, "a")).isEqualTo(isAllowed);
    assertThat(isAllowed(AclOperation.WRITE, "a")).isFalse();
  }
}
