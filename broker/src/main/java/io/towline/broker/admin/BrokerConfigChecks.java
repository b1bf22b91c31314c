package io.towline.broker.admin;

import io.towline.broker.lifecycle.LifecycleSettings;
import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.network.Network;
import io.towline.node.NetworkReconfigurer;
import io.towline.node.admin.ConfigAccess;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The checks of a dynamic broker config that only the broker itself can make. */
final class BrokerConfigChecks {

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
  void validateChanges(String name, Map<String, String> changes, Map<String, String> result) {
    if (!name.isEmpty()) {
      ConfigAccess.requireLocalNode(name, config.get(NodeSettings.NODE_ID));
    }
    changes.forEach((key, value) -> checkKey(key, value, name.isEmpty()));
    try {
      Config next = config.withOverrides(result);
      network.validate(next);
      checkCordonedDirectories(next);
    } catch (ConfigException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  private void checkKey(String key, String value, boolean isClusterDefault) {
    String plainKey = BrokerConfigs.removeListenerPrefix(key);
    boolean isSecurityKey = BrokerConfigs.isSecurityKey(key);
    if (BrokerConfigs.findDynamicType(key) == null && knownKeys.contains(key)) {
      throw createError(
          key + " cannot be changed at run time. Change the properties file and restart.");
    }
    if (isSecurityKey && key.equals(plainKey)) {
      throw createError(key + " needs the prefix listener.name.NAME.");
    }
    if (isClusterDefault && BrokerConfigs.isPerBroker(key)) {
      throw createError(key + " can be set only for one broker, not as the cluster default.");
    }
    // Accepting a security change that does not take effect would mislead the operator.
    if ((isSecurityKey || key.startsWith("listener")) && !NetworkReconfigurer.isDynamic(key)) {
      throw createError(
          "Towline cannot change %s at run time. Change the properties file and restart."
              .formatted(key));
    }
    try {
      BrokerConfigs.validateValue(key, value);
    } catch (ApiException e) {
      throw createError(e.getMessage());
    }
  }

  private static void checkCordonedDirectories(Config next) {
    List<String> directories =
        NodeSettings.getLogDirectories(next).stream().map(Path::toString).toList();
    List<String> cordoned = next.get(LifecycleSettings.CORDONED_LOG_DIRS);
    if (!cordoned.equals(List.of("*")) && !directories.containsAll(cordoned)) {
      throw next.createError(
          LifecycleSettings.CORDONED_LOG_DIRS, "expected * or entries of " + directories);
    }
  }

  private static ApiException createError(String message) {
    return new ApiException(ErrorCode.INVALID_REQUEST, message);
  }
}
