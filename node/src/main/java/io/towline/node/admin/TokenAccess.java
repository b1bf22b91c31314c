package io.towline.node.admin;

import io.towline.network.Endpoint;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.Principal;
import io.towline.protocol.message.admin.TokenPrincipal;
import io.towline.protocol.metadata.DelegationTokenRecord;

/** Who may use the delegation token APIs, and on which tokens. */
public final class TokenAccess {
  private TokenAccess() {}

  /**
   * Returns whether the caller may make token requests at all. A token cannot obtain another token.
   *
   * @param isForwarded whether a broker has already checked the client's own connection
   */
  public static boolean isAllowed(Principal principal, Endpoint listener, boolean isForwarded) {
    boolean isAnonymous =
        listener.protocol() == SecurityProtocol.PLAINTEXT
            || (listener.protocol() == SecurityProtocol.SSL
                && principal.equals(Principal.ANONYMOUS));
    return !principal.tokenAuthenticated() && (isForwarded || !isAnonymous);
  }

  /**
   * Returns whether {@code principal}, such as {@code User:alice}, owns, requested or renews it.
   */
  static boolean isHolder(DelegationTokenRecord token, String principal) {
    return token.owner().equals(principal)
        || token.requester().equals(principal)
        || token.renewers().contains(principal);
  }

  public static String format(TokenPrincipal principal) {
    return principal.principalType() + ":" + principal.principalName();
  }

  static TokenPrincipal parse(String principal) {
    int colon = principal.indexOf(':');
    return new TokenPrincipal(
        principal.substring(0, Math.max(colon, 0)), principal.substring(colon + 1));
  }
}
