package io.towline.network.tls;

import io.netty.handler.ssl.ClientAuth;
import io.towline.config.Setting;
import java.util.List;
import java.util.Locale;

/** The TLS keys. Each can be set for one listener with the prefix {@code listener.name.NAME.}. */
public final class TlsSettings {
  public static final Setting<String> KEYSTORE_TYPE =
      Setting.defineString(
          "ssl.keystore.type", "JKS", "The key store's format: JKS, PKCS12 or PEM.");
  public static final Setting<String> KEYSTORE_LOCATION =
      Setting.defineString(
          "ssl.keystore.location",
          null,
          "The file with this node's private key and certificate chain.");
  public static final Setting<String> KEYSTORE_PASSWORD =
      Setting.definePassword("ssl.keystore.password", "The password of a JKS or PKCS12 key store.");
  public static final Setting<String> KEY_PASSWORD =
      Setting.definePassword(
          "ssl.key.password", "The password of the private key. Default: ssl.keystore.password.");
  public static final Setting<String> KEYSTORE_KEY =
      Setting.definePassword(
          "ssl.keystore.key", "The private key as PKCS#8 PEM text, instead of a file.");
  public static final Setting<String> KEYSTORE_CERTIFICATE_CHAIN =
      Setting.definePassword(
          "ssl.keystore.certificate.chain",
          "The certificate chain as PEM text, instead of a file.");
  public static final Setting<String> TRUSTSTORE_TYPE =
      Setting.defineString(
          "ssl.truststore.type", "JKS", "The trust store's format: JKS, PKCS12 or PEM.");
  public static final Setting<String> TRUSTSTORE_LOCATION =
      Setting.defineString(
          "ssl.truststore.location",
          null,
          "The file with the trusted certificates. Default: those of the JDK.");
  public static final Setting<String> TRUSTSTORE_PASSWORD =
      Setting.definePassword(
          "ssl.truststore.password", "The password of a JKS or PKCS12 trust store.");
  public static final Setting<String> TRUSTSTORE_CERTIFICATES =
      Setting.definePassword(
          "ssl.truststore.certificates",
          "The trusted certificates as PEM text, instead of a file.");
  public static final Setting<String> KEY_MANAGER_ALGORITHM =
      Setting.defineString(
          "ssl.keymanager.algorithm",
          "SunX509",
          "The algorithm that selects a key from the key store.");
  public static final Setting<String> TRUST_MANAGER_ALGORITHM =
      Setting.defineString(
          "ssl.trustmanager.algorithm",
          "PKIX",
          "The algorithm that verifies a peer's certificate chain.");
  public static final Setting<ClientAuth> CLIENT_AUTH =
      Setting.defineString(
              "ssl.client.auth",
              "none",
              "Whether clients must present a certificate: required, requested or none. A SASL_SSL listener reads only the prefixed key.")
          .map(TlsSettings::parseClientAuth);
  public static final Setting<List<String>> ENABLED_PROTOCOLS =
      Setting.defineList(
          "ssl.enabled.protocols",
          "TLSv1.2,TLSv1.3",
          "The accepted TLS versions. Empty: those that the JDK enables.");
  public static final Setting<List<String>> CIPHER_SUITES =
      Setting.defineList(
          "ssl.cipher.suites",
          "",
          "The accepted cipher suites. Default: those that the JDK enables.");
  public static final Setting<String> ENDPOINT_IDENTIFICATION =
      Setting.defineString(
          "ssl.endpoint.identification.algorithm",
          "https",
          "How outbound connections check the peer's host name; empty turns the check off.");
  public static final Setting<PrincipalMapper> PRINCIPAL_MAPPING_RULES =
      Setting.defineString(
              "ssl.principal.mapping.rules",
              "DEFAULT",
              "Rules that turn a certificate's subject into a user name: DEFAULT, or RULE:pattern/replacement/ with an optional L or U.")
          .map(PrincipalMapper::parse);
  public static final Setting<Boolean> ALLOW_DN_CHANGES =
      Setting.defineBoolean(
          "ssl.allow.dn.changes",
          false,
          "Whether a running node accepts a new certificate with another subject.");
  public static final Setting<Boolean> ALLOW_SAN_CHANGES =
      Setting.defineBoolean(
          "ssl.allow.san.changes",
          false,
          "Whether a running node accepts a new certificate that lacks a current subject alternative name.");
  public static final Setting<Long> RELOAD_CHECK_INTERVAL_MS =
      Setting.defineLong(
          "towline.ssl.reload.check.interval.ms",
          5000L,
          1,
          "How often key store and trust store files are checked for changes.");

  private TlsSettings() {}

  private static ClientAuth parseClientAuth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "required" -> ClientAuth.REQUIRE;
      case "requested" -> ClientAuth.OPTIONAL;
      case "none" -> ClientAuth.NONE;
      default -> throw new IllegalArgumentException("expected required, requested or none");
    };
  }
}
