package io.towline.plugins.node;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginSettings;
import io.towline.node.follower.MetadataUpdate;
import io.towline.node.plugin.NodePlugins;
import io.towline.node.plugin.Policies;
import io.towline.node.plugin.QuotaCallback;
import io.towline.node.security.SecuritySettings;
import io.towline.plugins.PluginClasses;
import io.towline.plugins.PluginMonitoring;
import io.towline.plugins.authorization.AuthorizerAdapter;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.apache.kafka.server.policy.CreateTopicPolicy;
import org.apache.kafka.server.quota.ClientQuotaCallback;
import org.jspecify.annotations.Nullable;

/** Starts the plug-ins that a node's properties name. */
public final class NodeAdapter implements NodePlugins.Adapter {
  private record RunningPlugins(
      @Nullable AuthorizerAdapter authorizer,
      @Nullable PolicyAdapter policies,
      @Nullable QuotaAdapter quotas,
      @Nullable ReporterAdapter reporters)
      implements NodePlugins {
    @Override
    public io.towline.network.@Nullable Authorizer findAuthorizer() {
      return authorizer;
    }

    @Override
    public @Nullable Policies findPolicies() {
      return policies;
    }

    @Override
    public @Nullable QuotaCallback findQuotaCallback() {
      return quotas;
    }

    @Override
    public void publishMetrics(Map<String, Map<String, Object>> beans) {
      if (reporters != null) {
        reporters.publishMetrics(beans);
      }
    }

    @Override
    public void handleUpdate(MetadataUpdate update) {
      if (authorizer != null) {
        authorizer.handleUpdate(update);
      }
      if (quotas != null) {
        quotas.handleUpdate(update);
      }
    }

    @Override
    public void close() {
      Optional.ofNullable(authorizer).ifPresent(AuthorizerAdapter::close);
      Optional.ofNullable(policies).ifPresent(PolicyAdapter::close);
      Optional.ofNullable(quotas).ifPresent(QuotaAdapter::close);
      Optional.ofNullable(reporters).ifPresent(ReporterAdapter::close);
    }
  }

  @Override
  public void checkClasses(Config config) {
    if (NodePlugins.hasAuthorizer(config)) {
      checkClass(config, SecuritySettings.AUTHORIZER_CLASS, Authorizer.class);
    }
    if (NodePlugins.hasPolicy(config, PluginSettings.CREATE_TOPIC_POLICY)) {
      checkClass(config, PluginSettings.CREATE_TOPIC_POLICY, CreateTopicPolicy.class);
    }
    if (NodePlugins.hasPolicy(config, PluginSettings.ALTER_CONFIG_POLICY)) {
      checkClass(config, PluginSettings.ALTER_CONFIG_POLICY, AlterConfigPolicy.class);
    }
    if (!config.get(PluginSettings.QUOTA_CALLBACK).isEmpty()) {
      checkClass(config, PluginSettings.QUOTA_CALLBACK, ClientQuotaCallback.class);
    }
    config
        .get(PluginSettings.METRIC_REPORTERS)
        .forEach(className ->
            PluginClasses.loadClass(
                config, PluginSettings.METRIC_REPORTERS, className, MetricsReporter.class));
  }

  @Override
  public NodePlugins startPlugins(Config config, String clusterId) {
    Metrics metrics = PluginMonitoring.createRegistry(config, clusterId);
    return new RunningPlugins(
        NodePlugins.hasAuthorizer(config)
            ? new AuthorizerAdapter(config, clusterId, metrics)
            : null,
        NodePlugins.hasPolicy(config, PluginSettings.CREATE_TOPIC_POLICY)
                || NodePlugins.hasPolicy(config, PluginSettings.ALTER_CONFIG_POLICY)
            ? new PolicyAdapter(config)
            : null,
        config.get(PluginSettings.QUOTA_CALLBACK).isEmpty()
            ? null
            : new QuotaAdapter(config, clusterId, metrics),
        config.get(PluginSettings.METRIC_REPORTERS).isEmpty()
            ? null
            : new ReporterAdapter(config, clusterId, metrics));
  }

  private static void checkClass(Config config, Setting<String> setting, Class<?> type) {
    var _ = PluginClasses.loadClass(config, setting, config.get(setting), type);
  }
}
