package io.towline.network.sasl;

import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/**
 * The registry of SASL mechanisms. A higher module adds one as a {@link ServiceLoader} provider.
 */
public final class SaslMechanisms {
  static final SaslMechanism PLAIN = new PlainMechanism();
  public static final SaslMechanism SCRAM_SHA_256 = new ScramMechanism(new Scram(256));

  private static final List<SaslMechanism> ALL =
      Stream.concat(
              Stream.of(
                  PLAIN,
                  SCRAM_SHA_256,
                  new ScramMechanism(new Scram(512)),
                  new OAuthMechanism(),
                  new KerberosMechanism()),
              ServiceLoader.load(SaslMechanism.class).stream().map(ServiceLoader.Provider::get))
          .toList();

  private SaslMechanisms() {}

  static boolean isLoginModule(String className) {
    return ALL.stream().anyMatch(mechanism -> mechanism.loginModule().equals(className));
  }

  /** Returns the mechanism, or throws {@link IllegalArgumentException}. */
  public static SaslMechanism parse(String name) {
    return ALL.stream()
        .filter(mechanism -> mechanism.saslName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "%s is not supported; expected one of %s"
                    .formatted(name, ALL.stream().map(SaslMechanism::saslName).toList())));
  }
}
