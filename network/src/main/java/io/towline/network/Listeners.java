package io.towline.network;

import static io.towline.network.NetworkSettings.ADVERTISED_LISTENERS;
import static io.towline.network.NetworkSettings.CONTROLLER_LISTENER_NAMES;
import static io.towline.network.NetworkSettings.INTER_BROKER_LISTENER_NAME;
import static io.towline.network.NetworkSettings.INTER_BROKER_PROTOCOL;
import static io.towline.network.NetworkSettings.LISTENERS;
import static io.towline.network.NetworkSettings.SECURITY_PROTOCOL_MAP;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.config.Setting;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's listeners, parsed from its configuration and checked against its roles. */
public final class Listeners {
  private static final Pattern ENDPOINT =
      Pattern.compile("(\\w[\\w.-]*)://\\[?([0-9a-zA-Z%._:-]*)]?:(\\d{1,5})");
  private static final int MAX_PORT = 65_535;
  private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "::");

  private final Config config;
  private final List<String> controllerNames;
  private final Map<String, SecurityProtocol> protocols;
  private final List<Endpoint> bound;
  private final List<Endpoint> advertised;
  private final String interBrokerName;

  /** Parses the listener keys, and throws {@code ConfigException} if they are inconsistent. */
  public Listeners(Config config) {
    this.config = config;
    controllerNames =
        config.get(CONTROLLER_LISTENER_NAMES).stream().map(Listeners::normalizeName).toList();
    if (controllerNames.isEmpty()) {
      throw config.createError(CONTROLLER_LISTENER_NAMES, "expected at least one listener name");
    }
    protocols = parseProtocols();
    bound = parseEndpoints(LISTENERS);
    advertised =
        config.isSet(ADVERTISED_LISTENERS) ? parseEndpoints(ADVERTISED_LISTENERS) : List.of();
    interBrokerName =
        normalizeName(
            config
                .find(INTER_BROKER_LISTENER_NAME)
                .orElseGet(() -> config.get(INTER_BROKER_PROTOCOL)));
    checkRoles(config.get(NodeSettings.PROCESS_ROLES));
  }

  /** The listeners to bind for {@code role}. */
  public List<Endpoint> getBound(Role role) {
    return bound.stream().filter(endpoint -> getRole(endpoint) == role).toList();
  }

  /** The addresses that {@code role} publishes in its registration. */
  public List<Endpoint> getAdvertised(Role role) {
    List<Endpoint> explicit =
        advertised.stream().filter(endpoint -> getRole(endpoint) == role).toList();
    // A controller advertises every listener; a broker only those that advertised.listeners names.
    List<Endpoint> selected =
        role == Role.BROKER && !explicit.isEmpty()
            ? explicit
            : getBound(role).stream()
                .sorted(
                    Comparator.comparingInt(
                        endpoint -> controllerNames.indexOf(endpoint.listenerName())))
                .map(endpoint ->
                    explicit.stream()
                        .filter(other -> other.listenerName().equals(endpoint.listenerName()))
                        .findFirst()
                        .orElse(endpoint))
                .toList();
    return selected.stream().map(this::resolveEmptyHost).toList();
  }

  /** The name of the listener through which this node connects to nodes of {@code role}. */
  public String getOutboundName(Role role) {
    return role == Role.CONTROLLER ? controllerNames.getFirst() : interBrokerName;
  }

  /** Whether {@code listener.security.protocol.map} has an entry for {@code listenerName}. */
  public boolean hasProtocol(String listenerName) {
    return protocols.containsKey(listenerName);
  }

  /** The protocol with which this node connects to nodes of {@code role}. */
  public SecurityProtocol getOutboundProtocol(Role role) {
    return Objects.requireNonNull(protocols.get(getOutboundName(role)));
  }

  /** Returns the view in which {@code listener.name.NAME.} keys override plain ones. */
  public static Config getListenerConfig(Config config, String listenerName) {
    return config.withPrefix("listener.name." + listenerName.toLowerCase(Locale.ROOT) + ".");
  }

  private Role getRole(Endpoint endpoint) {
    return controllerNames.contains(endpoint.listenerName()) ? Role.CONTROLLER : Role.BROKER;
  }

  private Map<String, SecurityProtocol> parseProtocols() {
    var result = new HashMap<>(config.get(SECURITY_PROTOCOL_MAP));
    // Controller listeners default to plaintext only if nothing in the file suggests security.
    boolean mentionsSecurity =
        controllerNames.stream().anyMatch(Listeners::isSecureName)
            || config.get(LISTENERS).stream()
                .anyMatch(text -> isSecureName(normalizeName(text.split(":", -1)[0])));
    for (String name : controllerNames) {
      if (!config.isSet(SECURITY_PROTOCOL_MAP) && !mentionsSecurity) {
        result.putIfAbsent(name, SecurityProtocol.PLAINTEXT);
      } else if (!result.containsKey(name)) {
        throw config.createError(
            SECURITY_PROTOCOL_MAP, "no protocol for controller listener " + name);
      }
    }
    return result;
  }

  private List<Endpoint> parseEndpoints(Setting<List<String>> setting) {
    var endpoints = new ArrayList<Endpoint>();
    for (String text : config.get(setting)) {
      Matcher matcher = ENDPOINT.matcher(text);
      if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
        throw config.createError(setting, "expected NAME://host:port, found " + text);
      }
      String name = normalizeName(matcher.group(1));
      SecurityProtocol protocol = protocols.get(name);
      if (protocol == null) {
        throw config.createError(
            setting, "%s is not in %s".formatted(name, SECURITY_PROTOCOL_MAP.name()));
      }
      if (endpoints.stream().anyMatch(other -> other.listenerName().equals(name))) {
        throw config.createError(setting, name + " is listed twice");
      }
      endpoints.add(
          new Endpoint(name, matcher.group(2), Integer.parseInt(matcher.group(3)), protocol));
    }
    return endpoints;
  }

  private void checkRoles(Set<Role> roles) {
    for (Role role : Role.values()) {
      if (roles.contains(role) == getBound(role).isEmpty()) {
        throw config.createError(
            LISTENERS,
            "expected %s %s listener, since process.roles is %s and controller.listener.names is %s"
                .formatted(
                    roles.contains(role) ? "a" : "no",
                    role.name().toLowerCase(Locale.ROOT),
                    config.values().get(NodeSettings.PROCESS_ROLES.name()),
                    controllerNames));
      }
    }
    for (Endpoint endpoint : advertised) {
      if (bound.stream().noneMatch(other -> other.listenerName().equals(endpoint.listenerName()))) {
        throw config.createError(
            ADVERTISED_LISTENERS, endpoint.listenerName() + " is not in listeners");
      }
    }
    if (roles.contains(Role.BROKER)) {
      checkBroker();
    }
  }

  private void checkBroker() {
    if (config.isSet(INTER_BROKER_LISTENER_NAME) && config.isSet(INTER_BROKER_PROTOCOL)) {
      throw config.createError(
          INTER_BROKER_PROTOCOL, "set either this key or " + INTER_BROKER_LISTENER_NAME.name());
    }
    List<Endpoint> endpoints = getAdvertised(Role.BROKER);
    if (endpoints.stream().noneMatch(endpoint -> endpoint.listenerName().equals(interBrokerName))) {
      throw config.createError(
          INTER_BROKER_LISTENER_NAME,
          "the inter-broker listener %s is not among the advertised listeners %s"
              .formatted(interBrokerName, endpoints));
    }
    if (endpoints.stream().anyMatch(endpoint -> WILDCARD_HOSTS.contains(endpoint.host()))) {
      throw config.createError(
          ADVERTISED_LISTENERS, "expected a host that clients can reach, not a wildcard address");
    }
  }

  private Endpoint resolveEmptyHost(Endpoint endpoint) {
    boolean isBindAddress =
        getRole(endpoint) == Role.CONTROLLER && WILDCARD_HOSTS.contains(endpoint.host());
    if (!endpoint.host().isEmpty() && !isBindAddress) {
      return endpoint;
    }
    InetSocketAddress voterAddress =
        endpoint.listenerName().equals(controllerNames.getFirst())
                && config.isSet(VoterAddresses.SETTING)
            ? config.get(VoterAddresses.SETTING).get(config.get(NodeSettings.NODE_ID))
            : null;
    if (voterAddress != null) {
      return new Endpoint(
          endpoint.listenerName(),
          voterAddress.getHostString(),
          voterAddress.getPort(),
          endpoint.protocol());
    }
    try {
      return new Endpoint(
          endpoint.listenerName(),
          InetAddress.getLocalHost().getCanonicalHostName(),
          endpoint.port(),
          endpoint.protocol());
    } catch (UnknownHostException e) {
      throw config.createError(
          ADVERTISED_LISTENERS,
          "name a host for %s, because the local host name does not resolve: %s"
              .formatted(endpoint.listenerName(), e.getMessage()));
    }
  }

  private static boolean isSecureName(String name) {
    return name.equals("SSL") || name.equals("SASL_SSL") || name.equals("SASL_PLAINTEXT");
  }

  private static String normalizeName(String name) {
    return name.toUpperCase(Locale.ROOT);
  }
}
