package io.towline.network.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContextBuilder;
import io.towline.config.Config;
import io.towline.config.Setting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * One listener's private key, certificate chain and trusted certificates.
 *
 * @param keyInstaller gives a builder the private key; null if none is configured
 * @param chains the certificate chain of each private key, which starts with this node's own
 */
record KeyMaterial(
    @Nullable Consumer<SslContextBuilder> keyInstaller,
    List<List<X509Certificate>> chains,
    TrustManagerFactory trustManagers) {
  private static final String PEM = "PEM";
  private static final Pattern PEM_CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----([^-]+)-----END CERTIFICATE-----");
  private static final Pattern PEM_BOUNDARY = Pattern.compile("-----(BEGIN|END) [A-Z ]+-----");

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
    var keyManagers = KeyManagerFactory.getInstance(config.get(TlsSettings.KEY_MANAGER_ALGORITHM));
    char[] keyPassword = config.find(TlsSettings.KEY_PASSWORD).orElse(storePassword).toCharArray();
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
    return new KeyMaterial(builder -> builder.keyManager(keyManagers), chains, trustManagers);
  }

  private static KeyMaterial loadPemKey(Config config, TrustManagerFactory trustManagers)
      throws IOException, GeneralSecurityException {
    boolean isInline = config.isSet(TlsSettings.KEYSTORE_KEY);
    String key =
        isInline
            ? config.get(TlsSettings.KEYSTORE_KEY)
            : Files.readString(Path.of(config.get(TlsSettings.KEYSTORE_LOCATION)));
    String chain = isInline ? config.get(TlsSettings.KEYSTORE_CERTIFICATE_CHAIN) : key;
    String password = config.find(TlsSettings.KEY_PASSWORD).orElse(null);
    Consumer<SslContextBuilder> installer =
        builder -> builder.keyManager(openPem(chain), openPem(key), password);
    installer.accept(SslContextBuilder.forClient()); // Reports a bad key or password now.
    List<X509Certificate> certificates = parseCertificates(chain);
    KeyPairs.requireMatch(KeyPairs.parsePemKey(openPem(key), password), certificates.getFirst());
    return new KeyMaterial(installer, List.of(certificates), trustManagers);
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
        store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        for (X509Certificate certificate :
            parseCertificates(isInline ? value : Files.readString(Path.of(value)))) {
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

  /** A properties file joins continued lines, but the parser needs the boundaries on their own. */
  private static InputStream openPem(String text) {
    return new ByteArrayInputStream(
        PEM_BOUNDARY.matcher(text).replaceAll("\n$0\n").getBytes(UTF_8));
  }

  private static List<X509Certificate> parseCertificates(String pem)
      throws GeneralSecurityException {
    var certificates = new ArrayList<X509Certificate>();
    for (Matcher matcher = PEM_CERTIFICATE.matcher(pem); matcher.find(); ) {
      var encoded = new ByteArrayInputStream(Base64.getMimeDecoder().decode(matcher.group(1)));
      certificates.add(
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded));
    }
    if (certificates.isEmpty()) {
      throw new GeneralSecurityException("the PEM text has no certificate");
    }
    return certificates;
  }
}
