package io.towline.network.sasl;

import io.towline.config.Setting;
import java.util.List;

/** The keys of OAUTHBEARER. */
public final class OAuthSettings {
  public static final Setting<String> JWKS_URL =
      Setting.defineString(
          "sasl.oauthbearer.jwks.endpoint.url",
          null,
          "The https, http or file URL of the keys that sign tokens.");
  public static final Setting<Long> JWKS_REFRESH_MS =
      Setting.defineLong(
          "sasl.oauthbearer.jwks.endpoint.refresh.ms",
          3_600_000L,
          1,
          "The interval at which the keys are loaded again. An unknown key id loads them at once.");
  public static final Setting<List<String>> EXPECTED_AUDIENCES =
      Setting.defineList(
          "sasl.oauthbearer.expected.audience",
          "",
          "The audiences of which a token must have one.");
  public static final Setting<String> EXPECTED_ISSUER =
      Setting.defineString(
          "sasl.oauthbearer.expected.issuer", null, "The issuer that a token must have.");
  public static final Setting<Boolean> ALLOWS_ANY_AUDIENCE =
      Setting.defineBoolean(
          "sasl.oauthbearer.allow.unverified.audience",
          false,
          "Whether any audience is valid while none is expected. Otherwise a token must then have none.");
  public static final Setting<Boolean> ALLOWS_ANY_ISSUER =
      Setting.defineBoolean(
          "sasl.oauthbearer.allow.unverified.issuer",
          false,
          "Whether any issuer is valid while none is expected. Otherwise the node then does not start.");
  public static final Setting<Integer> CLOCK_SKEW_SECONDS =
      Setting.defineInt(
          "sasl.oauthbearer.clock.skew.seconds", 30, 0, "The tolerance for a token's times.");
  public static final Setting<String> SUBJECT_CLAIM =
      Setting.defineString(
          "sasl.oauthbearer.sub.claim.name", "sub", "The claim that has the user name.");
  public static final Setting<String> SCOPE_CLAIM =
      Setting.defineString(
          "sasl.oauthbearer.scope.claim.name", "scope", "The claim that has the scopes.");
  public static final Setting<String> TOKEN_URL =
      Setting.defineString(
          "sasl.oauthbearer.token.endpoint.url",
          null,
          "The https, http or file URL from which this node gets its own token.");
  public static final Setting<String> CLIENT_ID =
      Setting.defineString(
          "sasl.oauthbearer.client.credentials.client.id",
          null,
          "The client id for the token endpoint. Default: the JAAS option clientId.");
  public static final Setting<String> CLIENT_SECRET =
      Setting.definePassword(
          "sasl.oauthbearer.client.credentials.client.secret",
          "The client secret for the token endpoint. Default: the JAAS option clientSecret.");
  public static final Setting<String> SCOPE =
      Setting.defineString(
          "sasl.oauthbearer.scope",
          null,
          "The scope to request from the token endpoint. Default: the JAAS option scope.");
  public static final Setting<Boolean> ENCODES_HEADER =
      Setting.defineBoolean(
          "sasl.oauthbearer.header.urlencode",
          false,
          "Whether the client id and secret are URL-encoded in the Authorization header.");
  public static final Setting<Integer> CONNECT_TIMEOUT_MS =
      Setting.defineDuration(
          "sasl.login.connect.timeout.ms",
          30_000,
          "The timeout for a connection to the JWKS or token endpoint.");
  public static final Setting<Integer> READ_TIMEOUT_MS =
      Setting.defineDuration(
          "sasl.login.read.timeout.ms",
          30_000,
          "The timeout for the response of the JWKS or token endpoint.");

  private OAuthSettings() {}
}
