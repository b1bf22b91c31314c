package io.towline.broker.admin;

import io.towline.broker.lifecycle.LifecycleSettings;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Configs;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.NodeOverrides;
import io.towline.network.Network;
import io.towline.network.NetworkSettings;
import io.towline.node.IgnoredDynamicKeys;
import io.towline.node.NetworkReconfigurer;
import io.towline.node.admin.ConfigAccess;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checks of a dynamic broker config that only the broker itself can make. */
final class BrokerConfigChecks {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerConfigChecks.class);

  private final Config config;
  private final Network network;
  private final Set<String> knownKeys;

  BrokerConfigChecks(Config config, Network network, List<Setting<?>> settings) {
    this.config = config;
    this.network = network;
    knownKeys = settings.stream().map(Setting::name).collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Throws {@link ApiException} unless the broker resource {@code name} may be changed. It may read
   * key stores.
   *
   * @param changes the keys that the request sets, with their values
   * @param result all overrides that the resource would then have
   */
  void validateChanges(
      MetadataImage image, String name, Map<String, String> changes, Map<String, String> result) {
    if (!name.isEmpty()) {
      ConfigAccess.requireLocalNode(name, config.get(NodeSettings.NODE_ID));
    }
    changes.forEach((key, value) -> checkKey(image, key, value, name.isEmpty()));
    Configs stored = image.configs();
    NodeOverrides overrides =
        name.isEmpty()
            ? new NodeOverrides(
                config,
                result,
                stored.get(ConfigResource.ofBroker(config.get(NodeSettings.NODE_ID))))
            : new NodeOverrides(config, stored.get(ConfigResource.CLUSTER_DEFAULT), result);
    Set<String> unresolvedKeys = checkReferences(image, overrides, changes.keySet());
    var touchedKeys =
        new HashSet<>(stored.get(new ConfigResource(ConfigResource.BROKER, name)).keySet());
    touchedKeys.removeAll(result.keySet());
    touchedKeys.addAll(changes.keySet());
    // Stored limits that this broker ignores as invalid must not block other changes.
    boolean checksLimits = touchedKeys.stream().anyMatch(BrokerConfigChecks::isConnectionLimit);
    Predicate<String> isChecked =
        key ->
            (NetworkReconfigurer.isDynamic(key) || key.equals(BrokerConfigs.CORDONED_LOG_DIRS))
                && !(name.isEmpty() && BrokerConfigs.isPerBroker(key))
                && (checksLimits || !isConnectionLimit(key))
                && !unresolvedKeys.contains(key);
    try {
      Config next = overrides.resolveConfig(isChecked);
      network.validate(next);
      checkCordonedDirectories(next);
    } catch (ConfigException e) {
      // The message may quote any value but a password, and a reference can name any file.
      if (overrides.listReferencingKeys().stream()
          .filter(isChecked)
          .anyMatch(key -> BrokerConfigs.findDynamicType(key) != Setting.Type.PASSWORD)) {
        LOG.warn("Refused a config change: {}", e.getMessage());
        throw createError("The resolved values are invalid. The broker's log has the reason.");
      }
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Refuses a change that leaves a reference without a valid value. Returns the unchanged keys that
   * already had none, which must not block other changes.
   */
  private Set<String> checkReferences(
      MetadataImage image, NodeOverrides next, Set<String> changedKeys) {
    NodeOverrides previous = NodeOverrides.read(config, image);
    var unresolvedKeys = new HashSet<String>();
    for (String key : next.listReferencingKeys()) {
      Optional<String> error = next.findReferenceError(image, key);
      if (error.isPresent()) {
        if (changedKeys.contains(key)
            || !previous.listReferencingKeys().contains(key)
            || previous.findReferenceError(image, key).isEmpty()) {
          throw createError(error.get());
        }
        unresolvedKeys.add(key);
      }
    }
    return unresolvedKeys;
  }

  private void checkKey(MetadataImage image, String key, String value, boolean isClusterDefault) {
    if (BrokerConfigs.findDynamicType(key) == null && knownKeys.contains(key)) {
      throw createError(
          key + " cannot be changed at run time. Change the properties file and restart.");
    }
    if (BrokerConfigs.isTlsStoreKey(key)) {
      throw createError(key + " needs the prefix listener.name.NAME.");
    }
    if (isClusterDefault && BrokerConfigs.isPerBroker(key)) {
      throw createError(key + " can be set only for one broker, not as the cluster default.");
    }
    // Accepting a security change that does not take effect would mislead the operator.
    if (IgnoredDynamicKeys.isStaticListenerKey(key)) {
      throw createError(
          "Towline cannot change %s at run time. Change the properties file and restart."
              .formatted(key));
    }
    if (key.equals("metric.reporters")
        && !Setting.parseList(value).stream()
            .allMatch(name -> name.equals(BrokerConfigs.findListDefault(key)))) {
      throw createError(
          "metric.reporters=%.200s: Towline starts metrics reporters only from the properties file."
              .formatted(value));
    }
    try {
      BrokerConfigs.validateValue(image, key, value);
    } catch (ApiException e) {
      throw createError(e.getMessage());
    }
  }

  private static boolean isConnectionLimit(String key) {
    return BrokerConfigs.removeListenerPrefix(key)
        .startsWith(NetworkSettings.MAX_CONNECTIONS.name());
  }

  static void checkCordonedDirectories(Config next) {
    List<Path> directories = NodeSettings.getLogDirectories(next);
    List<String> cordoned = next.get(LifecycleSettings.CORDONED_LOG_DIRS);
    if (!cordoned.equals(List.of("*"))
        && !cordoned.stream()
            .allMatch(entry ->
                directories.stream()
                    .anyMatch(directory -> LifecycleSettings.namesDirectory(entry, directory)))) {
      throw next.createError(
          LifecycleSettings.CORDONED_LOG_DIRS, "expected * or entries of " + directories);
    }
  }

  private static ApiException createError(String message) {
    return new ApiException(ErrorCode.INVALID_REQUEST, message);
  }
}
