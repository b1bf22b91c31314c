package io.towline.network.tls;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.Setting;
import io.towline.network.Listeners;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.Principal;
import java.io.File;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS configuration of one listener name, for accepted and for outbound connections. Its stores
 * can be reloaded; established connections keep their sessions. Thread-safe.
 */
public final class TlsContext {
  private static final Logger LOG = LoggerFactory.getLogger(TlsContext.class);

  private static final List<Setting<String>> STORE_FILES =
      List.of(TlsSettings.KEYSTORE_LOCATION, TlsSettings.TRUSTSTORE_LOCATION);

  private final String listenerName;
  private final SecurityProtocol protocol;
  private final boolean isBound;
  private final PrincipalMapper principalMapper;
  private volatile Contexts contexts;
  private volatile boolean connectsNodes;

  @GuardedBy("this")
  private List<Object> loadedRevision;

  /** The TLS settings of the latest reload if that has failed. */
  @GuardedBy("this")
  private @Nullable Map<String, String> failedSettings;

  @GuardedBy("this")
  private boolean hasDynamicStores;

  private record Contexts(@Nullable SslContext server, SslContext client, KeyMaterial material) {}

  /**
   * Loads the stores, or throws {@link ConfigException}.
   *
   * @param isBound whether this node accepts connections under {@code listenerName}
   */
  public TlsContext(
      Config config, String listenerName, SecurityProtocol protocol, boolean isBound) {
    this.listenerName = listenerName;
    this.protocol = protocol;
    this.isBound = isBound;
    principalMapper =
        Listeners.getListenerConfig(config, listenerName).get(TlsSettings.PRINCIPAL_MAPPING_RULES);
    loadedRevision = getRevision(config);
    contexts = load(config);
  }

  /** Creates the handler of an accepted connection. Handshake work runs on {@code executor}. */
  public SslHandler createServerHandler(ByteBufAllocator allocator, Executor executor) {
    return requireNonNull(contexts.server()).newHandler(allocator, executor);
  }

  /**
   * Creates the handler of a connection to {@code host}, which the peer's certificate must name.
   */
  public SslHandler createClientHandler(
      ByteBufAllocator allocator, String host, int port, Executor executor) {
    return contexts.client().newHandler(allocator, host, port, executor);
  }

  /** Returns the client's identity; anonymous if it presented no certificate. */
  public Principal getPrincipal(SSLSession session) throws SSLException {
    String subject;
    try {
      subject = session.getPeerPrincipal().getName();
    } catch (SSLPeerUnverifiedException _) {
      return Principal.ANONYMOUS;
    }
    String name =
        principalMapper
            .findName(subject)
            .orElseThrow(() ->
                new SSLException(
                    "no rule of %s matches '%s'"
                        .formatted(TlsSettings.PRINCIPAL_MAPPING_RULES.name(), subject)));
    return Principal.ofUser(name, false);
  }

  public Optional<Instant> findCertificateExpiry() {
    return contexts.material().findExpiry();
  }

  /** Notes that the cluster's nodes connect to each other under this listener name. */
  public void markAsNodeListener() {
    connectsNodes = true;
  }

  /** Throws {@link ConfigException} unless the stores of {@code config} can replace the current. */
  public void validate(Config config) {
    loadReplacement(config);
  }

  /**
   * Reloads if a TLS key or a store's file has changed. On failure the old stores stay in use.
   *
   * @param isDynamic whether {@code config} includes the settings in the metadata. The first such
   *     stores are not compared with the file's, which can be several accepted changes older
   */
  public synchronized void reloadIfChanged(Config config, boolean isDynamic) {
    List<Object> revision = getRevision(config);
    if (!revision.equals(loadedRevision)) {
      loadedRevision = revision;
      Map<String, String> settings = selectTlsSettings(config);
      // A file that changes under the same settings is no part of the start-up.
      boolean isStartUp = isDynamic && !hasDynamicStores && !settings.equals(failedSettings);
      failedSettings = tryReload(config, isStartUp) ? null : settings;
    }
    hasDynamicStores |= isDynamic && failedSettings == null;
  }

  @GuardedBy("this")
  private boolean tryReload(Config config, boolean isStartUp) {
    try {
      contexts = isStartUp ? load(config) : loadReplacement(config);
      LOG.info(
          "Reloaded the TLS stores of {}; the certificate expires at {}",
          listenerName,
          findCertificateExpiry().orElse(null));
      return true;
    } catch (ConfigException e) {
      LOG.error("Kept the previous TLS stores of {}: {}", listenerName, e.getMessage());
    } catch (RuntimeException e) {
      // The JDK reports some unusable stores unchecked, and all nodes may get the same file.
      LOG.error("Kept the previous TLS stores of {}", listenerName, e);
    }
    return false;
  }

  /** Returns values that differ whenever loading again could give another result. */
  private List<Object> getRevision(Config config) {
    var revision = new ArrayList<Object>();
    revision.add(selectTlsSettings(config));
    for (Setting<String> setting : STORE_FILES) {
      Listeners.getListenerConfig(config, listenerName)
          .find(setting)
          .map(File::new)
          .ifPresent(file -> revision.add(List.of(file.lastModified(), file.length())));
    }
    return revision;
  }

  private static Map<String, String> selectTlsSettings(Config config) {
    var settings = new TreeMap<>(config.values());
    settings.keySet().removeIf(key -> !key.contains("ssl."));
    return settings;
  }

  private Contexts loadReplacement(Config nodeConfig) {
    Config config = Listeners.getListenerConfig(nodeConfig, listenerName);
    Contexts next = load(nodeConfig);
    var change = new StoreChange(config, contexts.material(), next.material());
    change.requireSameIdentity();
    if (connectsNodes) {
      change.requireMutualTrust(!isBound || getClientAuth(config) != ClientAuth.NONE);
    }
    return next;
  }

  private Contexts load(Config nodeConfig) {
    Config config = Listeners.getListenerConfig(nodeConfig, listenerName);
    KeyMaterial material = KeyMaterial.load(config);
    if (isBound && material.keyManagers() == null) {
      throw config.createError(
          TlsSettings.KEYSTORE_LOCATION,
          "listener %s uses TLS and needs a key store".formatted(listenerName));
    }
    String identification = config.get(TlsSettings.ENDPOINT_IDENTIFICATION);
    SslContext client =
        build(
            SslContextBuilder.forClient()
                .endpointIdentificationAlgorithm(identification.isEmpty() ? null : identification),
            config,
            material);
    return new Contexts(
        isBound ? build(createServerBuilder(config), config, material) : null, client, material);
  }

  /** Returns the context for an HTTPS client with the stores of {@code config}. */
  public static SSLContext createJdkContext(Config config) {
    return ((JdkSslContext) build(SslContextBuilder.forClient(), config, KeyMaterial.load(config)))
        .context();
  }

  private ClientAuth getClientAuth(Config config) {
    // A SASL client is identified by its login, so the node-wide key does not apply to it.
    boolean ignoresKey =
        protocol.usesSasl()
            && !config
                .values()
                .containsKey(config.prefixes().getFirst() + TlsSettings.CLIENT_AUTH.name());
    return ignoresKey ? ClientAuth.NONE : config.get(TlsSettings.CLIENT_AUTH);
  }

  private SslContextBuilder createServerBuilder(Config config) {
    try {
      // Netty has no server builder without a key; the real one replaces this empty factory.
      return SslContextBuilder.forServer(
              KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm()))
          .clientAuth(getClientAuth(config));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks its default key manager", e);
    }
  }

  private static SslContext build(SslContextBuilder builder, Config config, KeyMaterial material) {
    if (material.keyManagers() != null) {
      builder.keyManager(material.keyManagers());
    }
    List<String> protocols = config.get(TlsSettings.ENABLED_PROTOCOLS);
    List<String> ciphers = config.get(TlsSettings.CIPHER_SUITES);
    try {
      SSLParameters defaults = SSLContext.getDefault().getDefaultSSLParameters();
      SslContext context =
          builder
              .sslProvider(SslProvider.JDK)
              .trustManager(material.trustManagers())
              .protocols(protocols.isEmpty() ? List.of(defaults.getProtocols()) : protocols)
              .ciphers(ciphers.isEmpty() ? List.of(defaults.getCipherSuites()) : ciphers)
              .build();
      context.newEngine(ByteBufAllocator.DEFAULT); // Reports an unknown protocol or cipher now.
      return context;
    } catch (SSLException | GeneralSecurityException | IllegalArgumentException e) {
      throw config.createError(
          TlsSettings.ENABLED_PROTOCOLS,
          "cannot create a TLS context with %s=%s: %s"
              .formatted(TlsSettings.CIPHER_SUITES.name(), ciphers, e.getMessage()));
    }
  }
}
