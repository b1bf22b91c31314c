package io.towline.network.tls;

import io.towline.config.Config;
import io.towline.config.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * One listener's private key, certificate chain and trusted certificates.
 *
 * @param keyManagers has the private keys; null if none is configured
 * @param chains the certificate chain of each private key, which starts with this node's own
 */
record KeyMaterial(
    @Nullable KeyManagerFactory keyManagers,
    List<List<X509Certificate>> chains,
    TrustManagerFactory trustManagers) {
  private static final String PEM = "PEM";

  /** Reads the stores, and throws {@code ConfigException} that names the key at fault. */
  static KeyMaterial load(Config config) {
    TrustManagerFactory trustManagers = loadTrustStore(config);
    Setting<String> source =
        config.isSet(TlsSettings.KEYSTORE_KEY)
            ? TlsSettings.KEYSTORE_KEY
            : TlsSettings.KEYSTORE_LOCATION;
    if (config.find(source).orElse("").isEmpty()) {
      return new KeyMaterial(null, List.of(), trustManagers);
    }
    try {
      return config.isSet(TlsSettings.KEYSTORE_KEY)
              || config.get(TlsSettings.KEYSTORE_TYPE).equalsIgnoreCase(PEM)
          ? loadPemKey(config, trustManagers)
          : loadKeyStore(config, trustManagers);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw config.createError(source, "cannot load the key store: " + e);
    }
  }

  /** Returns when the first of this node's certificates expires, if it has one. */
  Optional<Instant> findExpiry() {
    return chains.stream()
        .flatMap(List::stream)
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder());
  }

  private static KeyMaterial loadKeyStore(Config config, TrustManagerFactory trustManagers)
      throws IOException, GeneralSecurityException {
    String storePassword = config.get(TlsSettings.KEYSTORE_PASSWORD);
    KeyStore store =
        readStore(
            config.get(TlsSettings.KEYSTORE_TYPE),
            config.get(TlsSettings.KEYSTORE_LOCATION),
            storePassword);
    char[] keyPassword = config.find(TlsSettings.KEY_PASSWORD).orElse(storePassword).toCharArray();
    return extractKeys(config, store, keyPassword, trustManagers);
  }

  private static KeyMaterial extractKeys(
      Config config, KeyStore store, char[] keyPassword, TrustManagerFactory trustManagers)
      throws GeneralSecurityException {
    var keyManagers = KeyManagerFactory.getInstance(config.get(TlsSettings.KEY_MANAGER_ALGORITHM));
    keyManagers.init(store, keyPassword);
    var chains = new ArrayList<List<X509Certificate>>();
    for (String alias : Collections.list(store.aliases())) {
      if (store.entryInstanceOf(alias, KeyStore.PrivateKeyEntry.class)) {
        chains.add(
            Arrays.stream(store.getCertificateChain(alias))
                .map(X509Certificate.class::cast)
                .toList());
        KeyPairs.requireMatch(
            (PrivateKey) store.getKey(alias, keyPassword), chains.getLast().getFirst());
      }
    }
    if (chains.isEmpty()) {
      throw new GeneralSecurityException("it has no private key");
    }
    return new KeyMaterial(keyManagers, chains, trustManagers);
  }

  private static KeyMaterial loadPemKey(Config config, TrustManagerFactory trustManagers)
      throws IOException, GeneralSecurityException {
    boolean isInline = config.isSet(TlsSettings.KEYSTORE_KEY);
    PemText key =
        isInline
            ? new PemText(config.get(TlsSettings.KEYSTORE_KEY))
            : PemText.readFile(config.get(TlsSettings.KEYSTORE_LOCATION));
    List<X509Certificate> chain =
        (isInline ? new PemText(config.get(TlsSettings.KEYSTORE_CERTIFICATE_CHAIN)) : key)
            .parseCertificates();
    char[] password = config.find(TlsSettings.KEY_PASSWORD).orElse("").toCharArray();
    // The store never leaves the process, and PKCS12 refuses a password outside ASCII.
    char[] storePassword = {};
    KeyStore store = createEmptyStore();
    store.setKeyEntry(
        "key",
        key.parsePrivateKey(chain.getFirst().getPublicKey().getAlgorithm(), password),
        storePassword,
        chain.toArray(X509Certificate[]::new));
    return extractKeys(config, store, storePassword, trustManagers);
  }

  private static TrustManagerFactory loadTrustStore(Config config) {
    boolean isInline = config.isSet(TlsSettings.TRUSTSTORE_CERTIFICATES);
    Setting<String> source =
        isInline ? TlsSettings.TRUSTSTORE_CERTIFICATES : TlsSettings.TRUSTSTORE_LOCATION;
    String value = config.find(source).orElse("");
    String type = config.get(TlsSettings.TRUSTSTORE_TYPE);
    try {
      KeyStore store = null;
      if (isInline || (!value.isEmpty() && type.equalsIgnoreCase(PEM))) {
        store = createEmptyStore();
        for (X509Certificate certificate :
            (isInline ? new PemText(value) : PemText.readFile(value)).parseCertificates()) {
          store.setCertificateEntry("certificate-" + store.size(), certificate);
        }
      } else if (!value.isEmpty()) {
        store = readStore(type, value, config.find(TlsSettings.TRUSTSTORE_PASSWORD).orElse(null));
      }
      var trustManagers =
          TrustManagerFactory.getInstance(config.get(TlsSettings.TRUST_MANAGER_ALGORITHM));
      trustManagers.init(store);
      if (store != null
          && ((X509TrustManager) trustManagers.getTrustManagers()[0]).getAcceptedIssuers().length
              == 0) {
        throw new GeneralSecurityException(
            "it has no certificate; a PKCS12 store needs its password");
      }
      return trustManagers;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw config.createError(source, "cannot load the trust store: " + e);
    }
  }

  private static KeyStore readStore(String type, String location, @Nullable String password)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(type);
    try (InputStream input = Files.newInputStream(Path.of(location))) {
      store.load(input, password == null ? null : password.toCharArray());
    }
    return store;
  }

  private static KeyStore createEmptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    return store;
  }
}
