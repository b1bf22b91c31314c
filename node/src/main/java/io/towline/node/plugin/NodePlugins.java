package io.towline.node.plugin;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.config.PluginRuntime;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginSettings;
import io.towline.network.Authorizer;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.node.security.SecuritySettings;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The running plug-ins of a node, apart from those of listeners and config providers. */
public interface NodePlugins extends MetadataListener, AutoCloseable {
  NodePlugins NONE = new NodePlugins() {};

  /** Each method throws {@link ConfigException} with the key and the cause of a failure. */
  interface Adapter {
    void checkClasses(Config config);

    NodePlugins startPlugins(Config config, String clusterId);
  }

  /**
   * Loads the classes that {@code config} names without running them, since they may bind ports.
   */
  static void checkClasses(Config config) {
    if (hasAny(config)) {
      PluginRuntime.loadAdapter(Adapter.class).checkClasses(config);
    }
  }

  static NodePlugins start(Config config, String clusterId) {
    return hasAny(config)
        ? PluginRuntime.loadAdapter(Adapter.class).startPlugins(config, clusterId)
        : NONE;
  }

  static boolean hasAuthorizer(Config config) {
    return !Set.of("", SecuritySettings.STANDARD_AUTHORIZER)
        .contains(config.get(SecuritySettings.AUTHORIZER_CLASS));
  }

  /** As on stock, a node that is only a broker ignores the policies' keys. */
  static boolean hasPolicy(Config config, Setting<String> setting) {
    return !config.get(setting).isEmpty()
        && config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER);
  }

  static boolean hasAny(Config config) {
    return hasAuthorizer(config)
        || hasPolicy(config, PluginSettings.CREATE_TOPIC_POLICY)
        || hasPolicy(config, PluginSettings.ALTER_CONFIG_POLICY)
        || !config.get(PluginSettings.QUOTA_CALLBACK).isEmpty()
        || !config.get(PluginSettings.METRIC_REPORTERS).isEmpty();
  }

  default @Nullable Authorizer findAuthorizer() {
    return null;
  }

  default @Nullable Policies findPolicies() {
    return null;
  }

  default @Nullable QuotaCallback findQuotaCallback() {
    return null;
  }

  /**
   * Gives the metrics reporters the attributes of the node's MBeans, by object name. It does not
   * block.
   */
  default void publishMetrics(Map<String, Map<String, Object>> beans) {}

  @Override
  default void handleUpdate(MetadataUpdate update) {}

  @Override
  default void close() {}
}
