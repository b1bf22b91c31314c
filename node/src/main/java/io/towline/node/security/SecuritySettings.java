package io.towline.node.security;

import io.towline.config.Setting;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** The keys for authorization and delegation tokens. */
public final class SecuritySettings {
  public static final String STANDARD_AUTHORIZER =
      "org.apache.kafka.metadata.authorizer.StandardAuthorizer";

  public static final Setting<String> AUTHORIZER_CLASS =
      Setting.defineString(
          "authorizer.class.name",
          "",
          "Set to "
              + STANDARD_AUTHORIZER
              + " to enforce ACLs, or to the class of an Authorizer plug-in.");
  public static final Setting<Set<String>> SUPER_USERS =
      Setting.defineString(
              "super.users",
              "",
              "The principals that may do anything, separated by semicolons. List every node's principal.")
          .map(SecuritySettings::parsePrincipals);
  public static final Setting<Boolean> ALLOW_IF_NO_ACL =
      Setting.defineBoolean(
          "allow.everyone.if.no.acl.found",
          false,
          "Whether everyone may use a resource that no ACL covers.");
  public static final Setting<String> TOKEN_SECRET_KEY =
      Setting.definePassword(
          "delegation.token.secret.key",
          "The key that signs delegation tokens, the same on every node. Without it they are disabled.");

  private SecuritySettings() {}

  private static Set<String> parsePrincipals(String text) {
    Set<String> principals =
        Arrays.stream(text.split(";"))
            .map(String::strip)
            .filter(principal -> !principal.isEmpty())
            .collect(Collectors.toUnmodifiableSet());
    if (!principals.stream().allMatch(principal -> principal.contains(":"))) {
      throw new IllegalArgumentException(
          "expected principals such as User:alice, separated by semicolons");
    }
    return principals;
  }
}
