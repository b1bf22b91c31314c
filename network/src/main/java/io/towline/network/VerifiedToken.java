package io.towline.network;

import java.util.Set;

/** What a valid OAUTHBEARER token establishes. */
public record VerifiedToken(
    String value, String userName, Set<String> scopes, long issueTimeMs, long expiryTimeMs) {
  /** The token of a login, and the client's message, which also has the SASL extensions. */
  public record Login(VerifiedToken token, String message) {
    /** Omits the message. */
    @Override
    public String toString() {
      return token.toString();
    }
  }

  /** Omits the value. */
  @Override
  public String toString() {
    return "token of " + userName;
  }
}
