package io.towline.network.tls;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/**
 * The replacement of one listener's stores while the node runs. Established connections keep
 * working with any new store, so a wrong one would fail only at a peer's next connection.
 *
 * @param config the listener's view of the new configuration
 */
record StoreChange(Config config, KeyMaterial previous, KeyMaterial next) {
  /** The key exchange name with which the JDK checks a certificate for TLS 1.3. */
  private static final String AUTHENTICATION_TYPE = "UNKNOWN";

  enum Usage {
    SERVER,
    CLIENT
  }

  /** Throws {@link ConfigException} if ACLs or host name checks could stop matching this node. */
  void requireSameIdentity() {
    if (!config.get(TlsSettings.ALLOW_DN_CHANGES)
        && !listSubjects(next).equals(listSubjects(previous))) {
      throw config.createError(
          TlsSettings.ALLOW_DN_CHANGES,
          "the new key store has the subject %s instead of %s"
              .formatted(listSubjects(next), listSubjects(previous)));
    }
    Set<List<?>> missingNames = listAlternativeNames(previous);
    missingNames.removeAll(listAlternativeNames(next));
    if (!config.get(TlsSettings.ALLOW_SAN_CHANGES) && !missingNames.isEmpty()) {
      throw config.createError(
          TlsSettings.ALLOW_SAN_CHANGES,
          "the new key store lacks the subject alternative names "
              + missingNames.stream().map(name -> String.valueOf(name.get(1))).toList());
    }
  }

  /**
   * Throws {@link ConfigException} if this node and a peer that still has the previous stores would
   * stop trusting each other.
   */
  void requireMutualTrust(boolean usesClientCertificates) {
    for (Usage usage :
        usesClientCertificates ? EnumSet.allOf(Usage.class) : EnumSet.of(Usage.SERVER)) {
      // Stores that do not trust their own certificate, such as an expired one, describe no peer.
      if (!isTrusted(previous, previous, usage)) {
        continue;
      }
      if (!isTrusted(next, previous, usage)) {
        throw config.createError(
            TlsSettings.KEYSTORE_LOCATION,
            "the current trust store does not accept the new certificate for a TLS %s. Add its issuer to every node's trust store first."
                .formatted(usage.name().toLowerCase(Locale.ROOT)));
      }
      if (!isTrusted(previous, next, usage) || !isTrusted(next, next, usage)) {
        throw config.createError(
            TlsSettings.TRUSTSTORE_LOCATION,
            "the new trust store does not accept this node's certificate. Remove an issuer only after every node's certificate is replaced.");
      }
    }
  }

  static boolean isTrusted(KeyMaterial owner, KeyMaterial verifier, Usage usage) {
    var trustManager = (X509TrustManager) verifier.trustManagers().getTrustManagers()[0];
    return owner.chains().stream()
        .anyMatch(
            chain -> acceptsChain(trustManager, chain.toArray(X509Certificate[]::new), usage));
  }

  private static boolean acceptsChain(
      X509TrustManager trustManager, X509Certificate[] chain, Usage usage) {
    try {
      switch (usage) {
        case SERVER -> trustManager.checkServerTrusted(chain, AUTHENTICATION_TYPE);
        case CLIENT -> trustManager.checkClientTrusted(chain, AUTHENTICATION_TYPE);
      }
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  private static Set<X500Principal> listSubjects(KeyMaterial material) {
    return material.chains().stream()
        .map(chain -> chain.getFirst().getSubjectX500Principal())
        .collect(Collectors.toSet());
  }

  private Set<List<?>> listAlternativeNames(KeyMaterial material) {
    var names = new HashSet<List<?>>();
    try {
      for (List<X509Certificate> chain : material.chains()) {
        Optional.ofNullable(chain.getFirst().getSubjectAlternativeNames()).ifPresent(names::addAll);
      }
    } catch (CertificateException e) {
      throw config.createError(
          TlsSettings.KEYSTORE_LOCATION, "cannot read the subject alternative names: " + e);
    }
    return names;
  }
}
