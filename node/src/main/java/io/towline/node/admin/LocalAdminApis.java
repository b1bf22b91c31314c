package io.towline.node.admin;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.admin.DescribeAclsRequest;
import io.towline.protocol.message.admin.DescribeClientQuotasRequest;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.message.admin.DescribeDelegationTokenRequest;
import io.towline.protocol.message.admin.DescribeUserScramCredentialsRequest;
import io.towline.protocol.message.admin.ListConfigResourcesRequest;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** The admin APIs that need no active controller. A process has one. Thread-safe. */
public final class LocalAdminApis {
  /** The heap for the response objects of one ACL, credential, quota, resource or key. */
  static final long ENTRY_BYTES = 256;

  /** A DescribeConfigs request with more resources is served on a bulk event loop. */
  private static final int MAX_INLINE_RESOURCE_COUNT = 32;

  private final Supplier<MetadataUpdate> updates;
  private final List<Setting<?>> settings;
  private final ConfigDescriber configs;
  private final LoggerConfigs loggers;
  private final StatusValues statusValues = new StatusValues();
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
      Supplier<MetadataUpdate> updates) {
    this.updates = updates;
    this.settings = settings;
    this.loggers = new LoggerConfigs(config.get(NodeSettings.NODE_ID), logLevels);
    this.configs = new ConfigDescriber(config, settings, loggers);
    this.credentials = new CredentialDescriber(config);
  }

  /** Serves the APIs that both roles have. */
  public void registerCommonApis(ApiRegistry registry) {
    registry.register(DescribeConfigsRequest.class, this::handleDescribeConfigs);
    registerDescriber(
        registry,
        DescribeAclsRequest.class,
        image -> image.acls().byId().size(),
        (exchange, image) -> AclDescriber.describe(exchange.request(), exchange.caller(), image));
    registerDescriber(
        registry,
        DescribeUserScramCredentialsRequest.class,
        image -> image.credentials().scram().size(),
        (exchange, image) ->
            CredentialDescriber.describeScram(exchange.request(), exchange.caller(), image));
    registerDescriber(
        registry,
        DescribeDelegationTokenRequest.class,
        image -> image.credentials().tokens().size(),
        (exchange, image) ->
            credentials.describeTokens(
                exchange.request(), exchange.caller(), exchange.listener(), image));
  }

  /** Serves the common APIs and those that only brokers have. */
  public void registerBrokerApis(ApiRegistry registry) {
    registerCommonApis(registry);
    registerDescriber(
        registry,
        DescribeClientQuotasRequest.class,
        image -> image.quotas().size(),
        (exchange, image) -> QuotaDescriber.describe(exchange.request(), exchange.caller(), image));
    registerDescriber(
        registry,
        ListConfigResourcesRequest.class,
        image -> image.topicCount(),
        (exchange, image) ->
            ConfigResourceLister.list(
                exchange.request(), exchange.version(), exchange.caller(), image));
  }

  public StatusValues getStatusValues() {
    return statusValues;
  }

  public LoggerConfigs getLoggers() {
    return loggers;
  }

  /** Returns every key that the process reads. */
  public List<Setting<?>> getSettings() {
    return settings;
  }

  private void handleDescribeConfigs(
      Exchange<DescribeConfigsRequest, DescribeConfigsResponse> exchange) {
    DescribeConfigsResponse status =
        statusValues.describeValue(exchange.request(), exchange.caller());
    if (status != null) {
      exchange.sendResponse(status);
      return;
    }
    // Log levels are no metadata, and an operator needs them most on a node that cannot catch up.
    boolean needsMetadata =
        exchange.request().resources().stream()
            .anyMatch(resource -> resource.resourceType() != ConfigResource.BROKER_LOGGER);
    Runnable task =
        () ->
            respondIfCaughtUp(
                exchange,
                needsMetadata,
                image ->
                    configs.describe(
                        exchange.request(), exchange.caller(), image, exchange.memory()));
    if (exchange.request().resources().size() > MAX_INLINE_RESOURCE_COUNT) {
      exchange.continueOnBulkLoop(task);
    } else {
      task.run();
    }
  }

  /**
   * Registers an API that scans {@code entryCounter} entries of the image, and may list them all.
   */
  private <Q extends Request<R>, R extends Response> void registerDescriber(
      ApiRegistry registry,
      Class<Q> requestType,
      ToIntFunction<MetadataImage> entryCounter,
      BiFunction<Exchange<Q, R>, MetadataImage, R> describer) {
    registry.register(
        requestType,
        exchange ->
            exchange.continueOnBulkLoop(() -> {
              exchange
                  .memory()
                  .reserve(entryCounter.applyAsInt(updates.get().image()) * ENTRY_BYTES);
              respondIfCaughtUp(exchange, true, image -> describer.apply(exchange, image));
            }));
  }

  /**
   * A controller listens before it has caught up, when its image may be empty or from an old disk.
   * These APIs have no error that clients retry, but clients do retry after a disconnect.
   */
  private <R extends Response> void respondIfCaughtUp(
      Exchange<?, R> exchange, boolean needsMetadata, Function<MetadataImage, R> describer) {
    MetadataUpdate update = updates.get();
    if (needsMetadata && !update.isCaughtUp()) {
      exchange.closeConnection();
    } else {
      exchange.sendResponse(describer.apply(update.image()));
    }
  }
}
