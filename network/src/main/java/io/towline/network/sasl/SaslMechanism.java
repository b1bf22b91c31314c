package io.towline.network.sasl;

import java.util.Arrays;

/** The supported SASL mechanisms. */
public enum SaslMechanism {
  PLAIN("PLAIN", "plain.PlainLoginModule"),
  SCRAM_SHA_256("SCRAM-SHA-256", "scram.ScramLoginModule"),
  SCRAM_SHA_512("SCRAM-SHA-512", "scram.ScramLoginModule");

  private final String saslName;
  private final String loginModule;

  SaslMechanism(String saslName, String loginModule) {
    this.saslName = saslName;
    this.loginModule = "org.apache.kafka.common.security." + loginModule;
  }

  /** The name in SaslHandshake and in configuration. */
  public String saslName() {
    return saslName;
  }

  /** The class name under which a JAAS configuration holds this mechanism's options. */
  String loginModule() {
    return loginModule;
  }

  /** Returns the mechanism, or throws {@link IllegalArgumentException}. */
  public static SaslMechanism parse(String name) {
    return Arrays.stream(values())
        .filter(mechanism -> mechanism.saslName.equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "%s is not supported; expected PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512"
                    .formatted(name)));
  }
}
