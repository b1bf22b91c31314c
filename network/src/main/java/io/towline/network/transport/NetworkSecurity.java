package io.towline.network.transport;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings.Role;
import io.towline.config.PluginRuntime;
import io.towline.config.ProviderException;
import io.towline.config.Setting;
import io.towline.network.Endpoint;
import io.towline.network.Listeners;
import io.towline.network.NetworkSettings;
import io.towline.network.PrincipalBuilder;
import io.towline.network.SecurityProtocol;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.sasl.DeferredLogin;
import io.towline.network.sasl.SaslClientConfig;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslPlugins;
import io.towline.network.sasl.SaslServerConfig;
import io.towline.network.sasl.SaslSettings;
import io.towline.network.tls.TlsContext;
import io.towline.network.transport.server.ListenerSecurity;
import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The key stores and logins of all listeners, inbound and outbound, loaded at start-up. */
final class NetworkSecurity {
  private static final Logger LOG = LoggerFactory.getLogger(NetworkSecurity.class);
  private static final int LOGIN_RETRY_INTERVAL_MS = 5000;

  private final Listeners listeners;
  private final Map<String, TlsContext> tlsContexts = new HashMap<>();
  private final Map<String, ListenerSecurity> inbound = new HashMap<>();
  private final Map<Role, SaslClientConfig> logins = new EnumMap<>(Role.class);
  private final Set<Role> outboundRoles = EnumSet.noneOf(Role.class);
  private final Config config;
  private volatile @Nullable Config dynamicConfig;

  NetworkSecurity(Config config, Listeners listeners, CredentialStore credentials) {
    this.config = config;
    this.listeners = listeners;
    SecurityPlugins.checkBuiltInOnly(config);
    for (Role role : Role.values()) {
      for (Endpoint endpoint : listeners.getBound(role)) {
        String name = endpoint.listenerName();
        TlsContext tls =
            endpoint.protocol().usesTls()
                ? new TlsContext(config, name, endpoint.protocol(), true)
                : null;
        if (tls != null) {
          tlsContexts.put(name, tls);
        }
        inbound.put(
            name,
            new ListenerSecurity(
                tls,
                endpoint.protocol().usesSasl()
                    ? new SaslServerConfig(config, name, credentials)
                    : null,
                SaslPlugins.hasPrincipalBuilder(Listeners.getListenerConfig(config, name))
                    ? PluginRuntime.loadAdapter(PrincipalBuilder.Adapter.class)
                        .createBuilder(config, endpoint)
                    : null));
      }
    }
    loadOutbound(Role.CONTROLLER, SaslSettings.CONTROLLER_MECHANISM);
    if (!listeners.getBound(Role.BROKER).isEmpty()) {
      loadOutbound(Role.BROKER, SaslSettings.INTER_BROKER_MECHANISM);
    } else if (config.isSet(NetworkSettings.INTER_BROKER_LISTENER_NAME)
        && listeners.hasProtocol(listeners.getOutboundName(Role.BROKER))) {
      try {
        loadOutbound(Role.BROKER, SaslSettings.INTER_BROKER_MECHANISM);
      } catch (ConfigException e) {
        // A stock controller ignores these keys, so its file may have only some of them.
        LOG.warn("Log comparisons cannot use the inter-broker credentials: {}", e.getMessage());
        // A provider can refuse these credentials permanently, so they must not replace usable
        // ones.
        if (e instanceof ProviderException
            && findCredentialRole(listeners.getOutboundProtocol(Role.BROKER)) == null) {
          deferBrokerLogin(e);
        }
      }
    }
  }

  private void deferBrokerLogin(ConfigException failure) {
    SaslMechanism mechanism = config.get(SaslSettings.INTER_BROKER_MECHANISM);
    String name = listeners.getOutboundName(Role.BROKER);
    logins.put(
        Role.BROKER,
        new SaslClientConfig(
            mechanism,
            new DeferredLogin(
                () -> SaslClientConfig.forListener(config, name, mechanism).login(),
                failure,
                LOGIN_RETRY_INTERVAL_MS)));
    outboundRoles.add(Role.BROKER);
  }

  ListenerSecurity getInbound(String listenerName) {
    return requireNonNull(inbound.get(listenerName));
  }

  @Nullable TlsContext findOutboundTls(Role peerRole) {
    return listeners.getOutboundProtocol(peerRole).usesTls()
        ? requireNonNull(tlsContexts.get(listeners.getOutboundName(peerRole)))
        : null;
  }

  @Nullable SaslClientConfig findOutboundSasl(Role peerRole) {
    return listeners.getOutboundProtocol(peerRole).usesSasl()
        ? requireNonNull(logins.get(peerRole))
        : null;
  }

  /**
   * Returns the role whose outbound credentials suit a listener of {@code protocol}, or null. A
   * SASL login is only sent over the protocol for which it was configured, so that it keeps its
   * TLS.
   */
  @Nullable Role findCredentialRole(SecurityProtocol protocol) {
    return Stream.of(Role.BROKER, Role.CONTROLLER)
        .filter(outboundRoles::contains)
        .filter(role ->
            protocol.usesSasl()
                ? listeners.getOutboundProtocol(role) == protocol
                : !protocol.usesTls() || listeners.getOutboundProtocol(role).usesTls())
        .findFirst()
        .orElse(null);
  }

  Map<String, Instant> getCertificateExpiries() {
    var expiries = new TreeMap<String, Instant>();
    tlsContexts.forEach(
        (name, tls) -> tls.findCertificateExpiry().ifPresent(expiry -> expiries.put(name, expiry)));
    return expiries;
  }

  void close() {
    logins.values().forEach(sasl -> sasl.login().close());
    for (ListenerSecurity listener : inbound.values()) {
      Optional.ofNullable(listener.sasl()).ifPresent(SaslServerConfig::close);
      Optional.ofNullable(listener.principalBuilder()).ifPresent(PrincipalBuilder::close);
    }
  }

  boolean usesTls() {
    return !tlsContexts.isEmpty();
  }

  void setConfig(Config next) {
    dynamicConfig = next;
  }

  void validateStores(Config next) {
    tlsContexts.values().forEach(tls -> tls.validate(next));
  }

  /** Reloads each key store and trust store whose settings or file have changed. */
  synchronized void reloadChangedStores() {
    Config latest = dynamicConfig;
    tlsContexts
        .values()
        .forEach(tls -> tls.reloadIfChanged(latest == null ? config : latest, latest != null));
  }

  private void loadOutbound(Role peerRole, Setting<SaslMechanism> mechanism) {
    String name = listeners.getOutboundName(peerRole);
    SecurityProtocol protocol = listeners.getOutboundProtocol(peerRole);
    if (protocol.usesTls()) {
      tlsContexts
          .computeIfAbsent(name, _ -> new TlsContext(config, name, protocol, false))
          .markAsNodeListener();
    }
    if (protocol.usesSasl()) {
      logins.put(peerRole, SaslClientConfig.forListener(config, name, config.get(mechanism)));
    }
    outboundRoles.add(peerRole);
  }
}
