package io.towline.plugins.node;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginExecutor;
import io.towline.config.plugin.PluginSettings;
import io.towline.node.plugin.NodePlugins;
import io.towline.node.plugin.Policies;
import io.towline.plugins.KafkaTypes;
import io.towline.plugins.PluginClasses;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.HashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.apache.kafka.server.policy.CreateTopicPolicy;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an operator's {@link CreateTopicPolicy} and {@link AlterConfigPolicy}. */
final class PolicyAdapter implements Policies, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyAdapter.class);

  /** Stock calls policies on one thread, so they need not be thread-safe. */
  private final PluginExecutor executor;

  private final @Nullable CreateTopicPolicy topicPolicy;
  private final @Nullable AlterConfigPolicy configPolicy;

  PolicyAdapter(Config config) {
    executor = new PluginExecutor("policy", 1, config);
    topicPolicy =
        startPolicy(config, PluginSettings.CREATE_TOPIC_POLICY, CreateTopicPolicy.class, executor);
    configPolicy =
        startPolicy(config, PluginSettings.ALTER_CONFIG_POLICY, AlterConfigPolicy.class, executor);
  }

  @Override
  public boolean appliesTo(Class<? extends Change> type) {
    return (type == TopicCreation.class ? topicPolicy : configPolicy) != null;
  }

  @Override
  public CompletableFuture<Optional<ApiException>> findRefusal(Change change) {
    return executor
        .submit(() -> validateChange(change))
        .exceptionally(failure -> {
          ApiException refusal = KafkaTypes.toApiException(failure);
          if (refusal.error() != ErrorCode.POLICY_VIOLATION) {
            LOG.warn("A policy has failed: {}", PluginExecutor.describeFailure(failure));
          }
          return Optional.of(refusal);
        });
  }

  @Override
  public void close() {
    executor.closeAfter(() -> {
      if (topicPolicy != null) {
        topicPolicy.close();
      }
      if (configPolicy != null) {
        configPolicy.close();
      }
    });
  }

  private Optional<ApiException> validateChange(Change change) {
    switch (change) {
      case TopicCreation topic ->
          requireNonNull(topicPolicy)
              .validate(
                  new CreateTopicPolicy.RequestMetadata(
                      topic.name(),
                      topic.partitionCount(),
                      topic.replicationFactor(),
                      topic.assignments(),
                      topic.configs()));
      case ConfigChange(var resource, var values) -> {
        try {
          requireNonNull(configPolicy)
              .validate(
                  new AlterConfigPolicy.RequestMetadata(
                      new ConfigResource(
                          ConfigResource.Type.forId(resource.type()), resource.name()),
                      new HashMap<>(values)));
        } catch (org.apache.kafka.common.config.ConfigException e) {
          return Optional.of(
              new ApiException(ErrorCode.INVALID_CONFIG, "%.4000s".formatted(e.getMessage())));
        }
      }
    }
    return Optional.empty();
  }

  private static <T extends Configurable> @Nullable T startPolicy(
      Config config, Setting<String> setting, Class<T> type, PluginExecutor executor) {
    return NodePlugins.hasPolicy(config, setting)
        ? executor.start(
            config, setting, () -> PluginClasses.createConfigured(config, setting, type))
        : null;
  }
}
