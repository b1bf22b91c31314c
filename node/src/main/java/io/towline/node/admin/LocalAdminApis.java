package io.towline.node.admin;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.protocol.message.admin.DescribeAclsRequest;
import io.towline.protocol.message.admin.DescribeClientQuotasRequest;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeDelegationTokenRequest;
import io.towline.protocol.message.admin.DescribeUserScramCredentialsRequest;
import io.towline.protocol.message.admin.ListConfigResourcesRequest;
import java.util.List;
import java.util.function.Supplier;

/** The admin APIs that need no active controller. A process has one. Thread-safe. */
public final class LocalAdminApis {
  private final Supplier<MetadataImage> images;
  private final List<Setting<?>> settings;
  private final ConfigDescriber configs;
  private final LoggerConfigs loggers;
  private final CredentialDescriber credentials;

  /**
   * Creates the handlers.
   *
   * @param settings every key that the process reads, for descriptions of the node
   */
  public LocalAdminApis(
      Config config,
      List<Setting<?>> settings,
      LogLevels logLevels,
      Supplier<MetadataImage> images) {
    this.images = images;
    this.settings = settings;
    this.loggers = new LoggerConfigs(config.get(NodeSettings.NODE_ID), logLevels);
    this.configs = new ConfigDescriber(config, settings, loggers);
    this.credentials = new CredentialDescriber(config);
  }

  /** Serves the APIs that both roles have. */
  public void registerCommonApis(ApiRegistry registry) {
    registry.register(
        DescribeConfigsRequest.class,
        exchange ->
            exchange.sendResponse(
                configs.describe(exchange.request(), exchange.caller(), images.get())));
    registry.register(
        DescribeAclsRequest.class,
        exchange ->
            exchange.sendResponse(
                AclDescriber.describe(exchange.request(), exchange.caller(), images.get())));
    registry.register(
        DescribeUserScramCredentialsRequest.class,
        exchange ->
            exchange.sendResponse(
                CredentialDescriber.describeScram(
                    exchange.request(), exchange.caller(), images.get())));
    registry.register(
        DescribeDelegationTokenRequest.class,
        exchange ->
            exchange.sendResponse(
                credentials.describeTokens(
                    exchange.request(), exchange.caller(), exchange.listener(), images.get())));
  }

  /** Serves the common APIs and those that only brokers have. */
  public void registerBrokerApis(ApiRegistry registry) {
    registerCommonApis(registry);
    registry.register(
        DescribeClientQuotasRequest.class,
        exchange ->
            exchange.sendResponse(
                QuotaDescriber.describe(exchange.request(), exchange.caller(), images.get())));
    registry.register(
        ListConfigResourcesRequest.class,
        exchange ->
            exchange.sendResponse(
                ConfigResourceLister.list(
                    exchange.request(), exchange.version(), exchange.caller(), images.get())));
  }

  public LoggerConfigs getLoggers() {
    return loggers;
  }

  /** Returns every key that the process reads. */
  public List<Setting<?>> getSettings() {
    return settings;
  }
}
